# One stall took a sound node out of service

- **Found by:** `TestHungMountHoldsNoSlot`, in a run whose host stole 16% of its cores.
- **How it showed:** A node left service for 10 s with "its work keeps falling behind", though nothing was wrong with it.
- **Cause:** A worker is benched after breaking down on three titles in a row. The queue counted titles and not mishaps. One stall holds up every lease that a worker has, so it gave three strikes at once. One killed encoder process could do the same.
- **Fix:** A lease gives a strike only if it began after the worker's last one.
- **Test:** `TestOneStallThatHoldsUpManyTitlesTakesNoWorkerOutOfService`.
- **Cost:** A worker that is truly broken is benched after three rounds of leases, where one round of three titles was enough. Their jobs move to other workers meanwhile, as before.
