# A light interlaced scene was missed among heavy ones

- **Found by:** a test of the search for unmarked video.
- **How it showed:** A second of unmarked video between noisy scenes kept its combs.
- **Cause:** The search spent its whole budget on the runs with the most bytes.
- **Fix:** It spends a quarter more where the bytes change most, as at a cut.
- **Test:** `TestAShortSceneOfUnmarkedVideoIsFoundAmongHeavierScenes`. `TestAShortSceneOfUnmarkedVideoIsFoundThoughNoBytesBetrayIt` shows what is left.
- **Cost:** An import decodes up to 1 s more of 1080p.
