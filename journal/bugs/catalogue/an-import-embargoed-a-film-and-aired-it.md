# One import embargoed a film and aired it under another id

**Found by** an independent test of imports, by a model.

**How it showed.** One row gave a title an embargo. Another had the same file, a name, and the id that its path gives. The second became a title, and played.

**Cause.** The fix that lets a catalogue give a file two titles judged the first by its dates from before the import.

**Fix.** It is judged by the dates in its row too.

**Test.** `TestTheImportThatRestrictsAFilmGivesItNoOpenTitleUnderAListedID`.
