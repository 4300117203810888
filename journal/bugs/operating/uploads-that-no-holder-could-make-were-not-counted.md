# Uploads that no holder could make were not counted

**Found by** an independent test of the fixes of the archive, by a model. Passing over a node whose archive fails caused it.

**How it showed.** Three nodes of four could not reach the bucket. 52 segments waited for their upload, and `wick_archive_pending` was 0 on every node.

**Cause.** A node counted only what was its own to upload, and these were nobody's.

**Fix.** The first live holder counts such a segment.

**Test.** `TestArchive/stranded uploads are counted once`.
