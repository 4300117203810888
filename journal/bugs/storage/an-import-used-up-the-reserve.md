# An import used up the ledgers' reserve

- **Found by:** an independent test of the core, by a model.
- **How it showed:** 24 nodes shared a disk that viewers had filled to its last 128 MiB. An import of 40,000 titles took it to nothing, and never answered. No deletion could be committed after that.
- **Cause:** Only copies kept out of the reserve. Nothing compared a change of the catalogue with the room, and every node on a disk writes it.
- **Twins:** Batches of edits, pins, new tracks, and a restore's titles and records.
- **Fix:** Each node reports the room on its ledger's disk, and the coordinator works out how much a majority can spare. That leaves half of the reserve, or 4 MiB for each node on a disk, up to three quarters. Every change that comes through the API and only adds is held to that, before it is sent and again after each piece. Deletions, withdrawals, one title's dates or keys, settings and the disks' own decisions are never refused.
- **The estimate:** four times the encoded change, and 384 bytes for each new title. It comes from the lowest free space on one node of three, on tmpfs:

  | import | titles | bytes in a row of the CSV | peak bytes for each title | bytes that stayed |
  |---|---|---|---|---|
  | new, with no names | 200,000 | 12 | 296 | 286 |
  | new, with names | 200,000 | 80 | 731 | 671 |
  | new names | 200,000 | 80 | 345 | 197 |
  | new, with long names | 20,000 | 611 | 3,150 | 1,865 |
- **Test:** `TestAnImportThatWouldFillTheDisksIsRefusedAndADeletionIsNot`, `TestWithNoRoomOnlyWhatFreesSomeOrEndsAccessIsSent`, `TestALargeChangeIsDroppedIfItsRoomGoesMeanwhile`, `TestLedgersMayGrowAsFarAsAMajorityHasRoom`, `TestTheRestoreThatARecoveryWaitsForIsNotRefusedForRoom`.
- **Rejected by reasoning:** Asking every node for room would let one disk that another program has filled stop all imports. The status 507 would have commands try every other node, so the refusal is a 409.
- **Cost:** On full disks a large import is refused though it might just have fitted. A heartbeat has about 30 more bytes.
- **What an independent test of the fix found:** It refused too much in three ways, which are mended. A returning disk's takedowns were refused if its file also had a staged title, so those merges are now exempt. A recovery's restore was told to delete titles, which a recovery forbids, so it has no bound. And with 32 nodes on a disk, the 4 MiB of each took the whole reserve, so that no edit ever fitted.
- **Left:** Changes that are sent at once have [an entry of their own](imports-at-once-used-up-the-reserve.md). The reserve does not grow with the ledger or the number of nodes. A minority's disk can still be filled by a change that the majority has room for. Events for webhooks are not in the estimate.
