# A re-encode was overtaken by itself

- **Found by:** an independent test of changes, by a model.
- **How it showed:** Its repeat under the same key got 412, though the revision was made.
- **Cause:** Any other repeat finds its media in place. A re-encode always wants a new revision.
- **Fix:** The revision's salt is derived from the key, the request and its place, so a repeat knows it.
- **Test:** `TestTheRepeatOfAReencodeIsNotOvertakenByItsFirstAttempt`.
