# Vague words refused harmless columns

- **Found by:** an independent test of [a fix for ignored columns](more-ignored-columns-let-a-film-play.md) on a real cluster, by a model.
- **How it showed:** `dvd_release=never`, `backup_status=never`, `appeal_status=denied` and the like refused a whole catalogue.
- **Cause:** That fix let "never", "denied", "terminated" and "postponed" restrict under any heading that has a word for a state or a start.
- **Fix:** They restrict unless the heading is known to have another subject. The first repair let them restrict only if every word of the heading was known to be about playing. A second independent test found that this let 23 of 28 restricting columns through, such as `approval_status=denied`.
- **Test:** `TestAVagueRefusalRestrictsUnlessItsHeadingNamesAnotherSubject`.
- **Still open:** `licensed=no` and `nda_expires=never` are still refused, by choice. Each can well mean that the film must not play, and a leak is worse than a refusal that names the column to remove: `TestAnOriginalThatNeedsNoLicenceRefusesNothing`.
