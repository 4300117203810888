# A takedown succeeds though an old node lacks it

- **Found by:** a review of the project's own records, by a model.
- **How it showed:** By reading. During an upgrade, a node of 0.4 that was cut off went on serving a title whose withdrawal had exited with 0.
- **Cause:** That release holds no read lease, and the command only warned.
- **Fix:** The command fails, and names the node. The API still answers 200 with `unconfirmed`, as documented. Nothing can make [the old program stop](an-old-node-serves-takedowns-during-an-upgrade.md).
- **Test:** `TestATakedownThatANodeMayLackFails`.
- **Cost:** While a node of 0.4 is down, takedowns and revocations exit with 1, though they are made. They wait 3 s for it, up from 0.5 s, so that a busy node fails none.
