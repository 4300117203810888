# A log that was not read stopped the cluster

- **Found by:** an independent test of consensus, by a model.
- **How it showed:** The coordinator's standard error was a full pipe. After one failed segment, no cold segment played.
- **Cause:** The loop that gives orders blocked on a line of the log, and so did its watchdog.
- **Fix:** A node logs through a queue of 4 MiB that never blocks. It drops whole lines, and says how many once it is read again.
- **Test:** `TestAReaderWhoStallsCostsOnlyLines`.
- **Cost:** A process that is killed may lose its last lines.
