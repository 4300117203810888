# Dropping copies and keeping their hashes

Copies stayed until a title was deleted. Without an archive, the only bound on the disks was to refuse viewers. Encoding is deterministic, so an idle title needs only its hashes.

## What a pruned segment is
Only the last option was built. The others were rejected from reading the code.

| option | verdict |
|---|---|
| Forget the record | Nothing would stop a changed encoder from giving a cached URL other bytes. |
| A record with no holders, as a lost segment has | It counts as saved. Admission would book nothing, there would be no lookahead, and a viewer would wait for each segment in turn. |
| Move the hash to a key space of its own | Deletion, backups and their comparison would each need a second walk. |
| **Flag the record, and have ordinary reads hide it** | Chosen. All that schedules work sees an unsaved segment and needs no change. A deletion erases it and a backup carries it as they do any record. Only the rule for claims, the sweep, unsaved replies and restores ask for it. |

The cost is that a scan of the ledger still steps over pruned records, and the ledger does not shrink.

## Keeping prewarm away
A marker for each title would have had to be backed up, merged and cleared. So the state is derived: a title is left alone while it has pruned segments and no track's first segment has copies. The first version asked for no copies at all. But prewarm may have a later segment under way at that moment, which would have made it fill the title again.

## Telling what is idle
The ledger reads no clock, and `Decisions.Media` moves with every import, so a catalogue that is imported nightly would never be idle. The ledger now keeps the index at which a title was last put on offer, and a calendar of 256 marks turns indexes into dates. In a simulated three years of hourly changes, it made no title older, and none of over a day more than 4.4% younger. Putting the time into each command was rejected: the dates of the upgrade and of a recovery would still have needed a setting.

## Wrong guesses
- The first run left 7 of 24 copies on the disks. They lay in packs that were less than half dead, so a sweep of pruned copies now purges the packs.
- `wick check` took a pruned segment for a lost one. It now accepts one that has kept its hash.

## Not done
A segment that was written through to the archive, and never evicted, is encoded again though the bucket has it. The ledger does not know that it is there, and to prove so costs a read of every object.
