# On full disks, a node without the encoder dropped its viewers

- **Found by:** a reading of the code, by a model.
- **How it showed:** A viewer who was watching got 503 after 30 s, though other members could make its segment.
- **Cause:** Nothing is leased on full disks, so each origin encodes for itself. One without the title's encoder had no other way.
- **Fix:** Such a node asks the other members in turn, which encode as if for a viewer of their own and send the bytes back.
- **Test:** `TestAViewerPlaysOnThroughFullDisksAtANodeThatCanNotEncode`.
- **Cost:** A new call between members. An older one answers 404, and is passed over.
