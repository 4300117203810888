# A forced file's new start went unnoticed in older titles

- **Found by:** an independent test of the fixes to recipe 8, by a model.
- **How it showed:** A forced STL file's start was corrected from 0 to 2 s. For a title of recipe 6, `--replace` said "unchanged".
- **Cause:** Any start that only the newer recipe found was excused as a guess which the older one did not make.
- **Fix:** No guess lies within the film's opening, so only a later start is excused.
- **Test:** `TestAStartThatAnOldTitlesForcedFileGainsIsNoticed`.
- **Cost:** None.
- **A later start:** A plan did not say whether that was stated or guessed, so a stated start of an hour was still excused. Recipe 9 records it (`TestAStartOfAnHourThatAnOldTitlesForcedFileGainsIsNoticed`).
