# An import got 503 across a failover

**Found by** an independent test of the core under load and faults, by a model.

**How it showed.** 18 imports in three loads were told that another change had come first, though their clients still waited and nobody had touched their titles.

**Cause.** A regression by [the fix for abandoned imports](changes-that-were-held-up-or-overtaken.md). An import whose beginning took over 2 s was refused if any title had changed meanwhile, as some always has in a busy catalogue.

**Fix.** It takes the place just after the index at which it was asked for, so later decisions stand, as for any import. It is refused only if one of its own titles was decided in that very place. One that [names a place](a-commands-late-request-undid-later-decisions.md) begins there, and is never refused for this.

**Test.** `TestAnImportWhoseBeginningWasHeldUpYieldsToNoOtherTitlesChange`.

**A wrong guess.** The first fix kept the late place, and refused the import if one of its titles had been decided meanwhile. It could still beat a later import that had yet to write anything (`TestAnImportWhoseBeginningWasHeldUpBeatsNoImportThatBeganMeanwhile`).

**Cost.** This needs the places of decisions, which a cluster of 0.2 does not keep until its upgrade is finished.
