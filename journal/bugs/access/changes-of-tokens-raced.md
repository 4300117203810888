# Changes of tokens at one moment undid each other

- **Found by:** an independent check of a record of clients' requests, by a model, and an independent test of viewers, fronts and the API, by a model.
- **How it showed:** Two rotations at once gave an hour of grace to a token that had been revoked with none. Two creations of one token both succeeded, and one token was dead.
- **Cause:** Each read a setting and wrote it back without a condition.
- **Fix:** The command rests on the setting, and is worked out again if that changes.
- **Test:** `TestTwoRotationsAtOnceReviveNoToken`, `TestOfTwoCreationsOfOneTokenOneIsRefused`.
- **Cost:** None.
