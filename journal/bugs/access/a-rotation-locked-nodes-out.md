# A rotation of the secret locked nodes out

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** Run by root, it took the cluster file away from the nodes' user. A node that came back in the second step made every later run fail, while the old token went on working.
- **Cause:** The file was replaced without its owner. The command dialled only with the newest secret.
- **Fix:** The owner is kept. The rotation reaches such a node with the secret before, and restarts it first. Other commands pick a node that has their secret.
- **Test:** `TestAFileThatRootRewritesKeepsItsOwner`, `TestARotationTakesAlongANodeThatReturnsInItsSecondStep`.
- **Cost:** A command makes one more handshake.
