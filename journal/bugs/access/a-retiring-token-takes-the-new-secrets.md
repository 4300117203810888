# A retiring token takes the new secrets

- **Found by:** an independent test that followed the manual, by a model.
- **How it showed:** After `wick secret rotate`, the old admin token read the new signing key and drew a new admin token.
- **Cause:** A token in its grace had every right.
- **Fix:** It is refused whatever gives a way in: the keys' secrets, a rotation, a new token, webhook or member, and a restore. The check is repeated at the commit. The URLs that it signs end with it. To refuse it those would have left the grace without a use.
- **Test:** `TestARetiringTokenGetsNoCredential`, `TestATokenThatBeginsToRetireDuringItsRequestGetsNoCredential`, `TestARetiringTokensURLsEndWithIt`.
- **Cost:** A service that signs with the old admin token hands out shorter URLs until it has the new one. Whoever loses a rotation's answer needs the cluster file.
