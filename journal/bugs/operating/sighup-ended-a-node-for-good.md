# SIGHUP ended a node for good

- **Found by:** an independent test that followed other systems' bug reports, by a model.
- **How it showed:** A hook of logrotate or certbot sends SIGHUP by habit. The node died with no line in its log. systemd counts that as a clean exit, so the shipped unit would not have started it again.
- **Cause:** Nothing handled the signal, in nodes, workers, `wick up` or `wick join`. The death of either of the last two kills all its nodes.
- **Fix:** All four ignore it. A handler would have left a gap during a restart in place, since it does not outlast `exec`. An ignored signal does, and the encoders inherit it.
- **Test:** `TestNodesAndWorkersRunOnAfterSIGHUP`.
- **Cost:** Closing the terminal of `wick up` no longer stops the cluster.
