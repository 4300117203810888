# A start that had its slot was refused

- **Found by:** the simulation, in 5 seeds of 3,000.
- **How it showed:** Long after the last fault, a start got a slot at once, ran undisturbed, and was refused just before it was done.
- **Cause:** Every start that ranked as playback was said to be held up, whether or not anything ran ahead of it.
- **Fix:** Its lease is held up only while starts, or playback that is due sooner, take its worker's slots.
- **Test:** `TestSeeds`, with seeds 23, 673 and 1941. Its referee used to allow no refusal after the faults. It now allows one of a start that was still without a slot after 500 ms, as in seeds 263 and 357, since a start that would be late must be refused.
- **Cost:** None.
