# A token for signing previews a title under embargo

- **Found by:** an independent test that followed the manual, by a model.
- **How it showed:** A shop's token could sign a preview, which plays what is staged or under embargo.
- **Cause:** The role was checked by route alone.
- **Fix:** Only the admin token signs previews.
- **Test:** `TestATokenForSigningOnlySigns`.
- **Cost:** A service that signs previews needs the admin token or a signing key.
