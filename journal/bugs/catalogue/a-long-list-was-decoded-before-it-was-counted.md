# A long list was decoded before it was counted

- **Found by:** an independent stress test, by a model.
- **How it showed:** 33 MB of empty objects as `keys` took 2.2 GiB of a node before they got 400.
- **Cause:** Only a body's bytes were bounded, and three bytes decode to a struct.
- **Fix:** A body's commas are counted first. A node serves two bodies of over 1 MiB at a time.
- **Test:** `TestAnOverlongListIsRefusedBeforeItIsDecoded`, `TestLargeBodiesAreReadInTurnAndHoldUpNoSmallOne`.
- **Cost:** A third large request at one node waits for its turn.
