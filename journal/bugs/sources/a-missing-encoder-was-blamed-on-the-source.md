# A missing encoder was blamed on the source

- **Found by:** a comparison of the guarantees with the code, by a model, which then showed it on real processes.
- **How it showed:** Three nodes were started again without `wick-encoder`. A viewer in mid-playback got 500, "the segment can't be made from the title's source", with no `Retry-After`. P5 keeps 500 for a source that is damaged or gone, and promises 503 when no node can make the segment.
- **Cause:** The queue called the failure final if every member was up. But a worker with that build can join at any time, and a member can restart with it.
- **Fix:** A job that no worker can take may always be retried.
- **Test:** `TestATitleWhoseEncoderNoNodeHasIsRefusedWithARetryHint`.
- **Cost:** Players go on asking for such a title, where they used to give up.
