# A watcher's reload was refused 750 ms into an election

- **Found by:** an independent test of reloads during failovers, by a model.
- **How it showed:** A full cluster with 80 ms between nodes lost its coordinator. Of 60 watchers who reloaded at another node than served them, 39 were told that it had no majority, just before the next coordinator took over. Only 17 kept their ladder. With c0aef7c, 41 did.
- **Cause:** [An earlier fix](a-partly-saved-title-was-held-as-a-cold-one.md) gave every viewer of a partly saved title a warm start's time. But a title that somebody watches is always partly saved.
- **Fix:** A viewer who returns with a ticket is held for up to 2.1 s, whatever is saved. In the same trial, nobody was refused for want of a majority, and 51 of 66 kept their ladder. The rest met [another bug](a-reload-lost-its-ladder-after-an-election.md), which is open.
- **Test:** `TestAReloadFromAnotherNodeIsHeldThroughAnElection`.
- **Cost:** A ticket is valid for 48 hours, and an origin can't tell whether its viewer still watches elsewhere. So one who stopped long ago is held too, and its warm start can miss 1 s during an election on a busy cluster. For a title whose opening is saved in every rung, that is new. We chose it over refusing those who watch. `TestAWarmStartWithAnOldTicketIsAnsweredInASecondOfAnElection` shows it.
