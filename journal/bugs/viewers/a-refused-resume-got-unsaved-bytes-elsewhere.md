# A refused newcomer got unsaved bytes at the next node

- **Found by:** a reading of the code, by a model.
- **How it showed:** On full disks, a viewer who resumed in mid-title was refused, retried at another node, and was served unsaved.
- **Cause:** A ticket that is 2 s old passes for that of a viewer who is watching. Only the node that had refused it knew better.
- **Fix:** While nothing can be saved, origins report refused starts with their heartbeats, and the coordinator repeats them to all for a second.
- **Test:** `TestAResumeThatAnotherNodeRefusedGetsNothingUnsaved`.
- **Cost:** Two optional fields, which older nodes ignore. The coordinator repeats only the latest 256.
- **Rejected:** Serving only those whom the coordinator knows to play on. It forgets a viewer who pauses, who would then be dropped.
