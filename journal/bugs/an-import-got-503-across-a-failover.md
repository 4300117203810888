# An import got 503 across a failover

**Found by** an independent test of the core under load and faults, by a model.

**How it showed.** 18 imports in three loads were told that another change had come first, though their clients still waited and nobody had touched their titles.

**Cause.** A regression by [the fix for abandoned imports](changes-that-were-held-up-or-overtaken.md). An import whose beginning took over 2 s was refused if any title had changed meanwhile, as some always has in a busy catalogue.

**Fix.** It is refused only for a decision about one of its own titles. One that [names a place](a-commands-late-request-undid-later-decisions.md) begins there, and is never refused for this.

**Test.** `TestAnImportWhoseBeginningWasHeldUpYieldsToNoOtherTitlesChange`.

**Cost.** The check needs the places of decisions, which a cluster of 0.2 does not keep until its upgrade is finished.
