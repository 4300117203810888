# A large deletion went on after a cut, and took new revisions

**Found by** an independent test of the core under faults, by a model.

**How it showed.** A deletion of 2,000 titles was cut off after its first step. It was repeated elsewhere, and the titles were imported again. When the link came back, up to 1,800 of the new revisions were deleted.

**Cause.** A deletion that has begun runs to its end, and each step deleted whatever revision was current by then.

**Fix.** A step leaves out the titles that have been deleted and imported again since the request. A second test showed that this was too little: titles that were imported or replaced, with no repeat of the deletion, still went. So after 2 s, a step stops with 503 at any title that was imported since.

**Test.** `TestTheRestOfALargeDeletionSparesWhatWasImportedAgain`, `TestADeletionThatWasHeldUpStopsAtALaterImport`.

**Cost.** A long deletion must be repeated if an import of its titles begins while it runs.
