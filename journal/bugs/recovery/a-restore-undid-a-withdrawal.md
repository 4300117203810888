# A restore undid a withdrawal

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Titles that were withdrawn while a restore ran played afterwards.
- **Cause:** The restore read a title's availability, and later wrote all three of its values.
- **Fix:** It writes only what changes, as decided at the moment of reading, so a later decision stands. A step that is refused is worked out again.
- **Test:** `TestARestoreUndoesNothingThatIsDecidedWhileItRuns`.
- **Cost:** None.
