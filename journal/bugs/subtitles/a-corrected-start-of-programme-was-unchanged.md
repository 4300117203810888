# A corrected start of programme was unchanged

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** `--replace` said "unchanged" of EBU STL whose header had been corrected, and the subtitles stayed 30 s late.
- **Cause:** The import compared only the cues, before their shift.
- **Fix:** It compares the shift too, where both recipes find it in the same way.
- **Test:** `TestASidecarWhoseStartWasCorrectedHasChanged`.
- **Cost:** A forced file of an older recipe is not compared so, and needs `--reencode`.
