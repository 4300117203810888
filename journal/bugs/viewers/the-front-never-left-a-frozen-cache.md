# The shipped front never went around an nginx that was frozen or read-only

**Found by** an independent test of clients, by a model.

**How it showed.** Every viewer got 503, with every node sound.

**Cause.** HAProxy checked only that nginx's port accepted connections, and sent each retry there again.

**Fix.** It checks for a reply, and a retry goes around the cache.

**Test.** `TestViewersGoAroundAFrozenCache`.

**Cost.** None measured.

Requests that reach nginx before the check fails still wait 35 s. HAProxy does not retry a session that it ends itself. This is open, and `TestARequestInsideACacheThatFreezesIsAnsweredInTime` shows it. `on-marked-down shutdown-sessions` was considered and not tried: one failed check marks nginx down, as when it has no connection left, and every reply under way would then be cut.

What is called open above was taken up later: see [front.md](../../front.md).
