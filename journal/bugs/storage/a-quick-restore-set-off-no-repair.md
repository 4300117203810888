# A quick restore set off no repair

- **Found by:** `TestStorms`, with seed 300.
- **How it showed:** A restore brought back the records of 1,836 segments whose copies had all been wiped. For 30 s nothing encoded them again, and status counted none as short of copies.
- **Cause:** Repair looks at the cluster every 500 ms, and surveys its disk when that view changes. The view says whether a restore is running, but this one began and ended between two looks. So the loss was found only by the next routine survey.
- **Fix:** Repair also watches the ledger, and surveys after any restore.
- **Test:** `TestAQuickRestoreSetsOffRepairAtOnce`, in which repair took 25 s.
- **Wrong guess:** That the test was too impatient for so many encodes. It was that too, but a longer wait, for as long as the count fell, failed as well: the count began at zero.
