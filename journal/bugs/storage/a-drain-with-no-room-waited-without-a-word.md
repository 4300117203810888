# A drain with no room waited without a word

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** After `wick warm` had filled three disks, `wick remove n3` still said "0 of 1407 copies moved" after 70 s. The status said only "draining".
- **Cause:** A node hands on a copy only to a disk that takes repair. With none it has nothing to do, and nobody looked at why.
- **Fix:** The status says which disks take no repair. If a draining node has copies and fewer than two others have room, it names the full ones and what to do. The command fails with the same words once no copy has moved for 30 s. The drain goes on.
- **Test:** `TestADrainIsSaidToWaitUnlessTwoOtherNodesHaveRoom`, `TestARemovalThatTheDisksHaveNoRoomForSaysSo`.
- **Rejected by reasoning:** Refusing the drain at its start would miss disks that it fills itself, and those that an eviction is about to free.
- **Cost:** A script that waited for somebody to make room must now repeat the command.
