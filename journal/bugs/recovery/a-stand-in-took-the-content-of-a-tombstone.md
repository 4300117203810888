# A stand-in took the content of a tombstone

- **Found by:** the merge's oracle, in one of 840,000 histories.
- **How it showed:** A restore kept a deleted revision under its old number, and left out the later one that had the same bytes.
- **Cause:** A later revision gets a salt, so that no tombstone names it. A stand-in got one only if its track was living or deleted. Two logs had each deleted one of two revisions that shared the track, so after their merge it was neither. Real video always gets a salt.
- **Fix:** A stand-in also gets a salt if a tombstone has its content.
- **Test:** `TestAStandInThatIsImportedAgainNeverHasTheContentOfATombstone`.
