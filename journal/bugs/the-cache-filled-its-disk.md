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
