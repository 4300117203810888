# A large folder in a bucket hid subtitles

- **Found by:** an independent test of what wick reports, by a model.
- **How it showed:** Once a bucket's folder had 1,000 entries, `fr/Film.srt` and `Ger Subs/Film.srt` were not found. `--replace` took both from the live title, and exited with 0.
- **Cause:** After one page, a probe listed only the names that begin with the film's, and tried a fixed list of folders.
- **The same mistake:** Folders of dubs, languages within a large `Subs`, and names in an unusual case.
- **Fix:** A probe lists the whole folder. A node shares that listing among the films of one import, if it began after the import did (`source/listings.go`).
- **Not chosen:** A listing for each film takes the square of their number: 30 pages twice for each of 10,000 films. A listing that is kept for a fixed time would miss a folder that was delivered just before the next import.
- **Test:** `TestALargeFolderOfABucketGivesTheCompanionsThatADiskWould`.
- **Cost:** Each node that probes lists a large folder once an import, and again every ten minutes. It holds the names for that long. A folder of over 2,000,000 entries is searched as before, and the import says that it could not be read whole.
