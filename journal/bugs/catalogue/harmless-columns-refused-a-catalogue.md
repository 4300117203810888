# Harmless columns refused a catalogue

- **Found by:** an independent test of imports, by a model.
- **How it showed:** `post_date`, a past `Publish Date`, `drm` with `no` or an empty `expires` refused a catalogue, and so stopped `wick up`.
- **Cause:** A heading alone was enough, a start that had passed counted like an expiry, and few headings were known to be harmless.
- **Fix:** Only a cell refuses, and only if it could keep its film off the air now or later. English has few words for an end, so any other English heading of a date is harmless. To list only ends in every language was weighed and dropped: a word that is missed would air a film.
- **Test:** `TestAColumnIsRefusedOnlyForACellThatCouldRestrict`, `TestTheUsualColumnsOfAnExportAreOnlyIgnored`. Eight cases of older tests asked for the refusal of an empty column or of a past start. They now have a cell that restricts.
- **Cost:** A catalogue with an empty `embargo_date` is refused only once a row fills it in. A past date under a heading that wick can't place still refuses.
