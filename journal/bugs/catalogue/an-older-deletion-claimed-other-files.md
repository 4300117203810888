# An older deletion claimed other titles' files

- **Found by:** an independent test of imports, by a model.
- **How it showed:** After its folder was renamed, a living title lost its file, since an older deleted id ended alike. An import with keys then succeeded and left it in clear. And a deleted `demo-01` barred `01.mp4`.
- **Cause:** The guess by name dropped the row before its content was looked up. A stand-in has no files either, so it passed for an older deletion.
- **Fix:** The guess comes after every other claim, and leaves out titles that this ledger knows to have been stand-ins.
- **Test:** `TestAnEarlierReleasesDeletionClaimsNoFileOfALivingTitle`, `TestADeletedStandInClaimsNoFile`.
- **Cost:** Each import reads such a file before it passes it over.
