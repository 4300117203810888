# A held-up creation revived a token

- **Found by:** an independent review of the tests' history, by a model.
- **How it showed:** A node held a creation with no place while the name was created and revoked, and then made the token.
- **Cause:** It worked the request out again, however much had happened.
- **First fix:** It is refused if the name was decided after the request arrived. One that the network holds up looks like a new request.
- **Tried later:** A creation with no place is refused if its name was ever revoked. That passes `TestABareCreationOfATokenThatArrivesLateUndoesNoRevocation`, and fails the last step of the test above, which revokes a name and creates it anew, as the manual allows. The node gets the same bytes in both, so [no rule can serve both](../../whole-changes.md#a-late-request-with-no-place). The revoked secret stays revoked either way. The new one goes to the connection of the late request.
- **Fix:** A creation needs a place, and so does a rotation of the keys. The first fix is gone. A revocation still needs none.
- **Test:** `TestACreationOfATokenThatIsHeldUpUndoesNoRevocation`, `TestARotationOfTheKeysThatIsHeldUpEndsNoLaterGrace`.
