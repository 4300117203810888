# The shipped cache filled its disk, and then cut every new segment short

**Found by** an independent test of clients, by a model.

**How it showed.** On a disk with under 100 GB free, 30 of 30 replies were a 200 that ended early.

**Cause.** nginx evicted only above `max_size`, and aborts a reply that it can't write down.

**Fix.** `min_free=10g`.

**Test.** `TestTheCacheMakesRoomOnASmallDisk`.

**Cost.** A front with under 10 GB free caches next to nothing.

nginx looks only every 10 s, so a disk that fills within that time still cuts replies, as does one that something else fills. I found no way to have it go on without its file, or to make a health check write enough to tell.
