# A replaced track lost its labels and removals

**Found by** an independent test of tracks, by a model.

**How it showed.** An imported dub that was added from a new place lost its name and default, and its removed 5.1 came back. A relabelled sidecar stayed beside its replacement. A sidecar came back after its replacement was removed.

**Cause.** Labels were copied only if the old and new tracks were as many, and removals were not consulted. The old file was matched by its track's language, and its path was forgotten.

**Fix.** Removed tracks are left out first. A file with the same name and content matches in any language, unless one is given. The old path is noted as removed.

**Test.** `TestAnImportedDubThatIsAddedFromItsNewPlaceKeepsItsLabelsAndRemovals` and `TestASidecarThatACopyReplacedStaysOutOnceThatIsRemoved`.

**Cost.** An import takes no later file from the old path, as after any removal. Add it by hand.
