# A crash made a title that was just played seem idle

**Found by** an independent test of storage, by a model.

**How it showed.** A title was played at one node, which was killed ten seconds later. `wick catalog prune --idle` then took the title.

**Cause.** A node wrote its titles' last plays only every five minutes, with all its counts.

**Fix.** The plays since then go into a small note of their own within 5 s, once a minute for each title. Writing the whole history so often would cost a large catalogue megabytes each time. Taking a crash for a play of every title would let a node that crashes monthly stop all pruning.

**Cost.** At most one small synced write in 5 s. No viewer waits for it, so the last seconds before a crash are still forgotten.

**Test.** `TestAPlayOutlastsACrashOfItsNode`.
