# A film's name passed for an audio description

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** Audio titled "AD ASTRA" or "English (no AD)" was served as a description, and a dub became the default.
- **Cause:** The new mark "AD" matched anywhere in a title.
- **Fix:** It does not count before a year or a word in capitals, or after a denial.
- **Test:** `TestTheDefaultAudioIsTheProgrammeWhereverThatLies`.
