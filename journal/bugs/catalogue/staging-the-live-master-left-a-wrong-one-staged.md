# Staging the live master left a wrong one staged

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** The import said "unchanged", and a promotion then aired the wrong master.
- **Cause:** So that a live source can move while another is staged, a row with the live master was always judged against the live revision.
- **Fix:** It is judged against the newest if the import stages, or replaces without moving the file.
- **Test:** `TestStagingTheLiveMasterOverridesAWrongOne`.
