# A deleted profile changed what its titles offered

- **Found by:** an independent test of the operator's commands, by a model.
- **How it showed:** `wick profile delete` said that its titles keep their ladders, and their AV1 was gone at once. `profile set --rungs` without `--prepare` did the same.
- **Cause:** A title has a copy of its profile's rungs, but not of what it prepares. That was read from the present definition, with the default in place of a missing one.
- **Fix:** Only `--prepare` changes the choice. A new definition carries it over, and a deletion leaves it behind, marked as deleted.
- **Test:** `TestOnlyPrepareChangesWhatAProfilesTitlesOffer`.
- **Cost:** A few bytes stay in the ledger, and don't count towards the limit of profiles. A profile that takes the name later starts with that choice, and `profile set` prints it. A merge takes such a deletion for a change, so in a dispute the cluster's own definition stays.
