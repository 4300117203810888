# The witness timed two outages as one

- **Found by:** the project's CI, on a busy machine.
- **How it showed:** `TestClusterThroughKillsPausesAndLostFolders` reported a refusal after 6.6 s. A request for a title's eleventh segment came 2.5 s before a paused majority resumed. The majority was killed 1.6 s later, before the segment was made, and the refusal came 2.5 s after that.
- **Cause:** The checker was wrong. It lets a request be held while its node has a majority, but only if the request began with one. No node could have kept that rule here: an earlier refusal would have dropped a watcher whose majority was back.
- **Fix:** For a viewer who is playing on, the wait counts from the last loss of the majority, if the first outage and the return each lasted 3 s at most. The limit is the same, and no request may take over 30 s. A first version allowed this for starts and playlists too, which a review by a model found to be looser than the promise.
- **Test:** `TestARefusalIsTimedFromTheLastOfTwoOutagesOnlyIfBothWaitsWereShort`.
- **Not known:** The log does not say whether that request was a seek. If it was, the checker still reports it.
