# A reload lost its ladder after an election

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** A viewer reloaded at another node 2 s after the coordinator fell silent, and got one rung of its four. Another was refused, since no verdict came.
- **Cause:** Origins named a viewer only at its next request, and only while slots were short. An origin that decided alone took a reload for a newcomer.
- **Fix:** An origin names all whom it has lately served to a new coordinator, and when slots run short. Without a verdict, it leaves a viewer whom it knows to be playing its ladder.
- **Test:** `TestTheCoordinatorHearsWhoHasBeenPlayingOnceThatMatters` and `TestAViewerWhoIsPlayingKeepsItsLadderThoughNoVerdictComes`.
- **Cost:** A few bytes for each viewer, from each node that served it, at an election.
