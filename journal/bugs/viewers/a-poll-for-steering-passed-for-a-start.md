# A restarted node refused polls for steering

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** A player that was watching got a redirect for `steering.json` after 0.9 s. Other clients would have got 503.
- **Cause:** The file lies at the top of a title's folder, so it counted as a start.
- **Fix:** It waits for the node's lease, like any request of a viewer who is watching.
- **Test:** `TestAPollForSteeringIsNoStartAtARestartedNode`.
