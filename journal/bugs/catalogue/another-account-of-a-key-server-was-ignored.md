# Another account of a key server was ignored

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** `wick catalog protect --cpix URL?account=live` printed "Protected", asked nobody, and kept a trial account's keys.
- **Cause:** The fingerprint of a request left out the user, the query and the headers, so that a new password would draw no new keys.
- **Fix:** It has all of those but the secrets, which it knows by their names. The answer counts the titles that kept their keys, and the command names `--new-keys`.
- **Test:** `TestAKeyServerIsAskedAgainForAnotherAccountButNotForAnotherPassword`.
- **Cost:** A secret under an unusual name now draws new keys when it changes. Two accounts that differ only in a secret still look alike, and so does any account for a title that an earlier release protected. We kept those titles' keys, since new ones stop their viewers.
