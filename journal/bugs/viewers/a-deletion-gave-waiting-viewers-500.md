# A deletion gave waiting viewers 500

**Found by** an independent test of the core under load, by a model.

**How it showed.** On 31 nodes, about 70 of 1,250 requests whose title was deleted during their encode were told that its source was damaged.

**Cause.** The coordinator's answer came before the node had applied the deletion.

**Fix.** After a failed encode, the node catches up with the log before it looks at the title again.

**Test.** `TestAnEncodeThatFailsForADeletionGives404`.

**Cost.** Such a failure takes one more round trip, of 250 ms at most.
