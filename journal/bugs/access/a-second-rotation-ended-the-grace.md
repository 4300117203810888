# A second rotation ended the first one's grace

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** After `wick token rotate` was repeated, the first token got 401 at once.
- **Cause:** The setting had room for one earlier token.
- **Fix:** It keeps each until its own grace ends, or a shorter one of a later rotation.
- **Test:** `TestASecondRotationKeepsTheFirstOnesGraceUnlessItGivesNone`.
- **Cost:** A node of 0.3 still honours only the last two tokens.
