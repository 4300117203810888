# Two restarts stopped a majority

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Two runs of `wick restart` at once stopped two nodes of three.
- **Cause:** Only the command checked, by a count that included nodes that were stopping.
- **Fix:** The node asks the coordinator, which marks its boot in the ledger, and then checks that a majority can commit without all the marked nodes. A mark ends with the node's next boot, or after 30 s.
- **Test:** `TestASecondNodeOfThreeRestartsOnlyOnceTheFirstIsBack`.
- **Cost:** `POST /node/restart` needs a coordinator. Under one of 0.3, only the command checks.
