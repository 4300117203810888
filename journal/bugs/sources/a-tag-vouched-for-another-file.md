# A tag vouched for another file

- **Found by:** an independent check of sources and a test of clients, by models.
- **How it showed:** A corrected copy with the same size, date and ETag was imported from another URL, or from one that differed only in its query, and one revision showed both cuts. So it did after an edit that changed the date and kept the ETag.
- **Cause:** A version was compared without its place, places were compared without their queries, and a URL with no digest was known by its ETag alone.
- **Fix:** A version counts only at the same place, of which only the password and the usual signature parameters may change. A file with no digest that moves must be proved. Its record has the date as well as the ETag, unless mirrors were seen to differ in the date.
- **Test:** `TestAnotherPlaceIsNotVouchedForByItsTag`, `TestNewDateUnderTheSameTagIsAChange`.
- **Cost:** A move before the digest has the saved segments made again, also if only a folder was renamed.
