# The checker excused a play after a takedown had returned

- **Found by:** a review of the checkers against the promises, by a model.
- **How it showed:** With `--withdrawn`, `wick check` passed a title that played in the first 2 s, or at a node that was stated as cut off. A takedown that has returned allows neither.
- **Cause:** A takedown has two moments. From when it is sent, the title may be missing. From when it returns, which can be a whole read lease later, it must be missing everywhere. The checker could be told only the first, and a record has no trace of the second.
- **Fix:** `--taken-down` states the second. From then on no node has an excuse, and there is no delay. `TestACataloguesWeek` states both, for a withdrawal with a node cut off and for deletions with a node down.
- **What lost:** To read `--withdrawn` itself as the return, as the known bug's test did. `TestAWithdrawnTitleMustNotPlay` demands the opposite verdict on the same input. Scripts that give the time of sending would be told of breaches that are none, and the 404s of a takedown that still waits for a node would have no excuse.
- **Test:** `TestATitleThatPlaysAfterItsTakedownReturnedIsAlwaysReported` has its old times, now under the new kind, and the edges at both ends.
