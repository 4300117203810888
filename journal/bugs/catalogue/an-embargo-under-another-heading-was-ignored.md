# An embargo under another heading was ignored

- **Found by:** an independent test of the manual, by a model.
- **How it showed:** Films of 2099 under `Available From (UTC)` played at once. The import then failed on a damaged file, and so never named the column.
- **Cause:** Only eleven exact headings were refused, and notes came with the result.
- **Fix:** An unread column refuses the catalogue if its heading or its cells look like a restriction. A date in the future counts under any heading. Other unread columns are named before any file is read.
- **Test:** `TestAColumnThatLooksLikeARestrictionRefusesTheCatalogue`, `TestIgnoredColumnsAreNamedBeforeAnyFileIsRead`.
- **Cost:** Some harmless columns, such as `published_at`, must be removed. A past expiry, or a state, under a heading in another language is still only named.
