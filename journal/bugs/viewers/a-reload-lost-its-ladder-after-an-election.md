# A reload lost its ladder after an election

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** A viewer reloaded at another node 2 s after the coordinator fell silent, and got one rung of its four. Another was refused, since no verdict came.
- **Cause:** Origins named a viewer only at its next request, and only while slots were short. An origin that decided alone took a reload for a newcomer.
- **Fix:** An origin names all whom it has lately served to a new coordinator, and when slots run short. Without a verdict, it leaves a viewer whom it knows to be playing its ladder.
- **Test:** `TestTheCoordinatorHearsWhoHasBeenPlayingOnceThatMatters` and `TestAViewerWhoIsPlayingKeepsItsLadderThoughNoVerdictComes`.
- **Cost:** A few bytes for each viewer, from each node that served it, at an election.

## During the election itself
An independent test of reloads, by a model, killed the coordinator of a full cluster. Every watcher reloaded within 0.3 s. None was refused at the node that had served it. But the new coordinator refused 32 of 71 who went from one survivor to the other, and 73 of the dead node's 91. c0aef7c does much the same. There are two causes.

- **A race.** The coordinator judges once whether a viewer is playing, as it reads the arrival. That can be before the viewer's own origin has named it. A fix must hold such arrivals until every live origin has reported, within the 250 ms after which their origins give up.
- **No witness.** Only the dead node knew its own viewers, until they ask for their next segment. A ticket does not say when it was last used, and honouring every ticket would let in all who watched in the last 48 hours.

One rule ended both: for its first 8 s, a new coordinator takes any ticket's word. That lets in only those of the last 48 hours' viewers who return in those seconds, and they are booked at their first request. The two causes have unit tests, and the test on processes was not repeated.
