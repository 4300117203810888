# One member without a share blamed the files

- **Found by:** an independent test of the manual, by a model.
- **How it showed:** One member of four lacked the masters' mount. `--skip-bad` left out 3 of 12 good files, its posters got 503, `wick warm --wait` failed, and `wick status` did not name it.
- **Cause:** An import and a still took the answer of the node that was asked. The queue rested a title after one member's failed read.
- **Fix:** Each of the three now tries other members. The node [names itself](../../judging-sources.md) once another has succeeded where it fails.
- **Test:** `TestAnImportAtAMemberWithoutTheShareBlamesNoFile`, `TestAMemberThatCanNotReadASourceHandsItsJobOn`, `TestFileThatOneNodeCanReadBlamesTheOthers`.
- **Cost:** A file or a still that fails everywhere is tried on up to three more members. A bad file that the importing node can't read ends the import, even under `--skip-bad`.
