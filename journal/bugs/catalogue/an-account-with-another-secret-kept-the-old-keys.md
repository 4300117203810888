# An account with another secret kept the old keys

- **Found by:** a review of an earlier fix, by a model.
- **How it showed:** `protect --cpix` with the live account's API key printed "Protected", and viewers kept the trial account's keys.
- **Cause:** An account's fingerprint leaves out secrets, so that rotating one stops no viewer.
- **Fix:** If anything in the login differs, wick asks the server for the title's key ids again. The same keys show the same account. Otherwise the request fails, and names `--new-keys`. To draw new keys then would stop viewers at each rotation, if a server never repeats a key.
- **Test:** `TestAnAccountThatDiffersOnlyInItsSecretIsNotTakenForTheSame`.
- **Cost:** A repeat with a rotated secret, or for a title of an earlier release, makes one request a title. It fails if the server is down, or never repeats a key.
