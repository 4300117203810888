# One reduction of the lease was finished by another's wait

- **Found by:** an independent test of the core, by a model.
- **How it showed:** `wick lease 5s` waited for a crashed node. Meanwhile the lease was set to 30 s, another node was cut off, and it was set to 5 s again. When the first command returned, a withdrawal took 0.5 s, while the cut-off node served the title for 24 s more.
- **Cause:** The second step of a reduction depends on the setting still having the value of the first step. Both reductions wrote the same bytes.
- **Fix:** Each first step carries a random name. Earlier releases ignore that field.
- **Test:** `TestAnEarlierReductionOfTheLeaseDoesNotFinishALaterOne`.
- **Cost:** None.
