# An expiry under a foreign heading was ignored

- **Found by:** a review of an earlier fix, by a model.
- **How it showed:** A catalogue with a past date under `Ablaufdatum` was imported, and the film played.
- **Cause:** Past dates were harmless unless the heading was on a list of restrictions, and no such list covers every language.
- **Fix:** The list is now of harmless headings. A date under any other refuses the catalogue.
- **Test:** `TestAPastDateIsIgnoredOnlyUnderAHeadingThatIsKnownToBeHarmless`.
- **Cost:** A harmless column of dates with an unusual heading must be renamed or removed.
