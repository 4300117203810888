# A node without its share dropped viewers on full disks

**Found by** an independent test of an earlier fix, by a model.

**How it showed.** One node lacked the sources' mount, and then every disk filled. Its viewers got 503 after 30 s, while other nodes served the same segments.

**Cause.** A node asked another to make an unsaved segment only if it lacked the encoder. An encode that failed was just tried again.

**Fix.** It also asks once its own encode has failed.

**Test.** `TestAViewerPlaysOnThroughFullDisksAtANodeWhoseEncodesFail`.
