# A stop cuts slow downloads

**Found by** a test of stops behind the front. It is still open.

**How it shows.** A node that stops for good cuts the replies that need over 10 s more.

**What was tried.** The node waited up to 5 minutes, for as long as a viewer kept reading. An independent test of that fix, by a model, found two new bugs:
- `wick up` killed the node after 15 s, as any supervisor with a short limit would. It never gave back its read lease, so the next takedown took 30 s in place of 0.1 s.
- Its port stayed open, since the front takes a closed one for a dead node. So it began new replies, and cut those.

Both are worse than a cut reply, which any other node can finish, so the fix was undone. A better one must give back the lease and refuse new requests before it waits.

**Test.** `TestAReplyOutlastsAStopHoweverSlowItsViewer`, which is expected to fail.
