# A rotation ends URLs that are in their grace

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** After a rotation under 0.4, the upgrade, and a second rotation, URLs from before the first got 403. The command printed that they worked.
- **Cause:** The ledger inherited only the keys of the present shared secret. Those of the one before were derived from the file, which the rotation replaces.
- **Fix:** The rotation first stores those too, with the end of their grace. Earlier releases ignore the new field.
- **Test:** `TestAURLOfAnOldSecretKeepsItsGraceWhenTheSharedFileEnds`.
- **Cost:** None.
