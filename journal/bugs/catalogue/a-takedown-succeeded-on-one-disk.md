# A takedown succeeded on one disk

**Found by** a review of the fix that has takedowns wait for the disks, by a model.

**How it showed.** With the other disks failing, a withdrawal answered 200 and only logged a warning.

**Cause.** The wait for the disks had no result.

**Fix.** With fewer than two files, or one in a cluster of one, the answer is 503 and says that the change holds. Members that do not seem up are asked too, so that an election causes no failure.

**Test.** `TestATakedownThatOnlyOneDiskHasActsButFails`.

**Cost.** While only one `segments` folder takes writes, every takedown and restore acts, but reports a failure.
