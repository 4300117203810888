# The shipped cache filled its disk, and then cut every new segment short

**Found by** an independent test of clients, by a model.

**How it showed.** On a disk with under 100 GB free, 30 of 30 replies were a 200 that ended early.

**Cause.** nginx evicted only above `max_size`, and aborts a reply that it can't write down.

**Fix.** `min_free=10g`.

**Test.** `TestTheCacheMakesRoomOnASmallDisk`.

**Cost.** A front with under 10 GB free caches next to nothing.

## A disk that fills all the same
nginx looks only every 10 s, so a disk that filled within that time still cut replies, as did one that something else filled. It can't go on without its file. But it can fail before it has sent a byte, and HAProxy takes a request that got nothing around the cache.

**Fix.** `postpone_output` holds a reply until all of it is in the file. That needs `sendfile`, since nginx flushes any buffer that it must reuse. Replies that are not kept had a temporary file too, and now have none.

**Test.** `TestTheCachePassesOnWholeWhatItHasNoRoomFor`. It used to wait for a 200 from nginx itself. It now requires that nginx begins no reply, and that the viewer gets the whole one.

**Cost.** The first byte of a miss waits until nginx has the last. While the disk is full, nodes are asked twice for each miss.

## A range was still cut short
**Found by** an independent test of the front, by a model. With room for a range of 8 MB but not for its segment, 9 of 10 replies were cut. Before `postpone_output` it was 1 of 10, so that fix made this case worse.

**Cause.** nginx fetches the whole file for a range, and the range's last byte ends the postponement. The write then failed under a reply that had begun.

**Fix.** On a miss, a range with an end goes on to the node, and nothing is written. Hits are served as before. None of 10 is cut. `max_ranges 0` was not used, since wick promises ranges.

**Test.** `TestTheCacheWritesNothingDownForARangeWithAnEnd`. Its first form had a range that fitted the socket, which the old cache sent whole.

**Cost.** Such a request does not fill the cache.
