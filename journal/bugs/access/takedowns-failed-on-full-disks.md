# Takedowns failed on full disks

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** With no byte left on the disks, a withdrawal acted but got 503, however often it was repeated.
- **Cause:** A takedown [needs two files of decisions](../catalogue/a-takedown-succeeded-on-one-disk.md). The log allocates its room ahead, and those files did not.
- **Fix:** Each file has room allocated beyond its end, which leaves its format as it was. If a rewrite finds no room, the node appends the titles that differ. A spare file to delete in need would be simpler, but whatever filled the disk could take its room first.
- **Test:** `TestATakedownWorksOnDisksWithNoByteLeft`, `TestAFullDiskTakesDecisions`.
- **Cost:** 1 MiB on each node, and 256 bytes for each title. A takedown still gets 503 once that is used up, on a file system that can't allocate ahead, or if the file needs its rewrite after a recovery or a torn write.
