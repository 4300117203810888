# A start in line was said to be encoding

- **Found by:** the simulation, with seed 263, after a change of the allowance for starts.
- **How it showed:** A start was refused as "still being encoded", a quarter of a second late, though it had never had a slot.
- **Cause:** Its segment was leased as prewarm, to a worker whose only slot had an earlier start. The queue assumed that a lease which ranks as a start always runs.
- **Fix:** Any lease is held up while work that goes before it takes its worker's slots.
- **Test:** `go test ./test/sim -run TestSeeds -seed 263`.
