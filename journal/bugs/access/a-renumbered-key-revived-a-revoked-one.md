# A renumbered signing key revived a revoked one

- **Found by:** reading the merge of the keys, and then a test.
- **How it showed:** A restore puts a lost key before the cluster's own, whose serial rises. If the nodes then went back to snapshots and merged a later disk or backup, the revoked key worked again, or even became the current one.
- **Cause:** The merge took a key that both sides had to have one serial.
- **Fix:** The higher serial counts, and the keys after it move up.
- **Test:** `TestAKeyThatARestoreRenumberedRevivesNoOther`.
- **Cost:** None.
