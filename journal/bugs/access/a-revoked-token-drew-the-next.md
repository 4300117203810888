# A revoked token drew the next one

- **Found by:** an independent test of viewers, fronts and the API, by a model.
- **How it showed:** A request whose body came after its token was revoked still rotated the token, or signed a URL with the new key.
- **Cause:** Only the routes for titles committed on condition of their token. The others checked it before they read the body.
- **Fix:** `decide` is now the only way to commit, restores included. Answers with a key or a signature check the token after they have read the keys. A change of the members checks it before each attempt, as it is no command of the ledger.
- **Test:** `TestATokenThatIsRevokedBeforeItsBodyComesGetsNothing`, `TestEveryChangeRestsOnItsToken`.
- **Cost:** One more barrier for each commit and signature.
