# A segment stayed at one copy after one failed read

**Found by** an independent test of storage, by a model.

**How it showed.** One holder was dead, and a read of the other failed once. The segment was never repaired, and `wick remove` hung.

**Cause.** The copy was flagged, so repair chose an encode. That first tried a read, which succeeded from the disk or from memory, and returned having done nothing. Nothing cleared the flag.

**Fix.** A good read clears the flag, and bytes that an encode's first look finds are stored like any others.

**Test.** `TestTheLastCopyIsRepairedAfterAReadOfItFailed`.

**Cost.** None measured.
