# Viewers waited for 30 s as the disks filled

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** 15 of 36 viewers were held for 30 s and got 503, beside idle slots.
- **Cause:** A node was saving a segment under a lease, and also making it for a viewer who was to get it unsaved. The save failed. The coordinator's release of that lease then ended the local encode, which has the same key, and the failure had marked it as not to be tried again.
- **Fix:** A release never ends a local encode, and a failed save does not count against one. After any other failure, such as a crash, it begins again in a second.
- **Test:** `TestALocalEncodeOutlastsTheFailedSaveOfItsSegment` and `TestALocalEncodeIsTriedAgainAfterACrash`.
- **Cost:** On full disks, a damaged segment is tried once a second while its viewer waits.
