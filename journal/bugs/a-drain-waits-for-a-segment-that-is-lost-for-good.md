# A drain waits for a segment that is lost for good

This bug is open, and no fix was tried.

- **Found by:** an independent test of the operator's tools, by a model.
- **How it shows:** Two nodes of five came back empty, and a replaced master had been cleared off the share. `wick remove` of one of them stayed at "9 of 11 copies moved", and gave no reason. `--force` was refused, since the node was up. With the master in place, the removal took 4.5 s.
- **Cause:** A drain goes by the records that name the node. Repair can change such a record only by encoding the segment again, which fails for good.
- **What a fix needs:** A way for a draining node to hand on a record whose copy it lacks. To drop the record would let other bytes take the segment's place.
- **Test:** `TestADrainEndsThoughASegmentHasLostItsCopiesAndItsSource`, which is expected to fail. With the source kept, its drain ends.
