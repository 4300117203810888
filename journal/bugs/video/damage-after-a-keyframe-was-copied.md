# Damage just after a keyframe was copied into a rung

- **Found by:** an independent test of the fixes to recipe 8, by a model.
- **How it showed:** One wrong bit in the header of a master's second picture reached players through the rung `source`.
- **Cause:** A missing reference was excused in a decoder's first 32 packets, as an open GOP needs. A copied master has no such excuse.
- **Fix:** The check before a copy counts those messages too. Encodes decode as before.
- **Test:** `TestAMasterThatLacksAReferenceSoonAfterItsKeyframeIsNoRung`.
- **Cost:** A master that draws such a message, and plays all the same, is encoded.
