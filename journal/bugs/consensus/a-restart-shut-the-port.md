# Starts waited 5 s at a node that was restarting

**Found by** a check of the journal and the manual against the promises, by a model.

**How it showed.** Starts that reached a node during `wick restart` waited for up to 5.2 s.

**Cause.** The port stays open through a restart, but nobody accepts on it while the old process waits for its replies. One slow reply held that for 5 s. So did a connection that had made no request, for which net/http waits.

**Fix.** A restarting node serves on until no reply under way is slow, for up to 5 s, and only then closes its listener. It closes unused connections at once.

**Test.** Now `TestSilentIdleAndPipelinedConnectionsOutliveARestart`. On real nodes with one silent connection, the slowest start fell from 5.25 s to 0.34 s.

**Cost.** A node's restart takes up to 5 s longer.

**Still open.** If slow replies never pause, the wait is as before (`TestARestartKeepsNoStartWaitingThoughSlowRepliesNeverPause`). A reply can't outlive the exec, so either it is cut or the new connection waits, and playback comes first. A front avoids this, since the node is unready throughout. No fix was tried: it needs the connections handed to the new process.

That was built later, in place of this fix: see [restarts.md](../../restarts.md).
