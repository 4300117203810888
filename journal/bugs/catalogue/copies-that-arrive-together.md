# A withdrawal misses a copy that arrived with the film (open)

- **Found by:** an independent test of imports, by a model.
- **How it shows:** One import of a folder finds two new copies of a film, and gives each a title. A withdrawal of one leaves the other, which `wick status` then names.
- **Tried:** The second copy is passed over, whether the first is in the ledger already or in the same group. That passes the known bug's test. It fails `TestCopiesThatWereDeletedTogetherComeBackTogether`, `TestTheStatusNamesDoublesOfARestrictedTitle` and `TestOneImportGivesANewFileSeveralTitlesThatAnOperatorMeant`, since the manual promises each copy a title.
- **Why it lost even so:** Which id exists would depend on which file was read first, and the loser's subtitles and dubs would be dropped. A fixed winner needs each new title to wait until all files before it are read, which can take hours.
- **Not built:** To pass a restriction on to every twin. The usual reason to withdraw or delete one of two copies is that it is the spare, and that would take the film off air.
- **Test:** `TestAWithdrawalReachesACopyThatWasImportedWithIt`, which is expected to fail.
