# One node's stalled replies from a store held up the sound nodes

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** A store sent one node of three its headers, and then nothing. The others refused 4 to 7 of 10 cold starts.
- **Cause:** A block's owner took the headers for proof that it reached the store, and so kept its callers waiting.
- **Fix:** It counts the time since the last byte of a body, until a reply is whole.
- **Test:** `TestAnOwnerWhoseRepliesFromTheStoreStallHoldsNobodyUp`.
- **Cost:** If all of a store's replies pause for 300 ms, a few blocks are read by several nodes.
