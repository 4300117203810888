# A lost revision held up drains

- **Found by:** an independent test of recoveries, by a model.
- **How it showed:** A recovery lost a `--reencode`, which no import gives again. No node with its copies could be drained until the title was deleted.
- **Cause:** Repair moves only copies that have records, and the others [must not be erased](../catalogue/deleting-old-revisions-erased-a-newer-master.md).
- **Fix:** Once the title is back, a node that is drained stores each such copy on two others. They note it as unproven, so that they keep it and a later restore finds it. Only then does it delete its own. The drain and the removal wait for that.
- **Test:** `TestALostRevisionHoldsUpNoDrainOnceItsTitleIsBack`, `TestANodeWithALostRevisionIsDrainedBeforeItGoes`.
- **Cost:** These copies move one at a time, and a segment may end with three. A lost revision from release 0.4 or older still refuses the drain, since its name does not say what its bytes are.
