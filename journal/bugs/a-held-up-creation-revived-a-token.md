# A held-up creation revived a token

- **Found by:** an independent review of the tests' history, by a model.
- **How it showed:** A node held a creation with no place while the name was created and revoked, and then made the token.
- **Cause:** It worked the request out again, however much had happened.
- **Fix:** It is refused if the name was decided after the request arrived. One that the network holds up looks like a new request, and stays a known issue.
- **Test:** `TestABareCreationOfATokenThatIsHeldUpUndoesNoRevocation`.
