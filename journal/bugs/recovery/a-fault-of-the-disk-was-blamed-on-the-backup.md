# A fault of the disk was blamed on the backup

- **Found by:** a reading of the code by a model, confirmed by the test.
- **How it showed:** A sound backup that could not be unpacked, as on a full disk, was called "not a whole backup". An operator might have thrown it away.
- **Cause:** One message covered every failure of the unpacking.
- **Fix:** A failure of a file has its own message, and the API answers 500 in place of 400.
- **Test:** `TestAFaultOfTheDiskIsNotBlamedOnTheBackup` and `TestOnlyABadBackupIsTheCallersFault`.
