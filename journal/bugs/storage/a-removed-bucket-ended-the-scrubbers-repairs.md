# A removed bucket ended the scrubber's repairs

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After the archive had moved and the old bucket was removed, no lost object was encoded again.

**Cause.** A folder that fails may still have an object, and a bucket that no longer exists counted as failing for ever.

**Fix.** It counts as empty once another folder has answered, which shows that the endpoint is right.

**Test.** `TestAnObjectIsLostOnlyIfEveryFolderSaysSo`.
