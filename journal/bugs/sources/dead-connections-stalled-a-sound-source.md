# Dead connections stalled a sound source

- **Found by:** An independent test of the connectors and the manual, by a model.
- **How it showed:** A firewall forgot 44 idle connections. A viewer then waited 30 s and got 503.
- **Cause:** Each try took the next idle connection, and waited twice as long.
- **Fix:** When a reused connection stays silent, the idle ones are closed.
- **Test:** `TestAReadLeavesIdleConnectionsThatAFirewallForgot`.
- **Cost:** The first try still waits 2 s. Idle connections to other servers are closed too.
