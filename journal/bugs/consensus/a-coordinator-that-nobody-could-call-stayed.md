# A coordinator that nobody could call stayed

- **Found by:** an independent test of consensus, by a model.
- **How it showed:** A firewall dropped new connections to the coordinator. Nodes that restarted never got ready, and nobody took over.
- **Cause:** Heartbeats and the jury's pings used the connections that the coordinator had dialled.
- **Fix:** Each juror dials it every 2 s, and says in its pings if three dials in a row failed. The coordinator resigns if most of the jurors that it hears say so, and it can dial one of them.
- **Test:** `TestALeaderThatAcceptsNoConnectionsGivesWayToOneThatDoes`.
- **Cost:** Up to five empty connections every 2 s.
