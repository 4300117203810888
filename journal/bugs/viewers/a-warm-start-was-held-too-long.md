# A warm start was held through an election for longer than its second

**Found by** an independent test of this round's fixes, by a model, as a lead. A unit test confirmed it.

**How it showed.** A viewer of a title with a saved opening waited for a verdict for 1.5 s.

**Cause.** Every viewer was held for as long as a cold start allows.

**Fix.** Such a viewer is answered within 750 ms. In an election it goes in, unless the last view showed a full cluster, or ten other titles have been risked.

**Test.** `TestAWarmStartIsHeldThroughAnElectionOnlyWhileItHasTime`.

**Cost.** In a long election, a few viewers get the whole ladder unasked, and some are refused whom the next coordinator would have taken late.

The first version also let such viewers in when the coordinator was only slow. In the evening with three times too much work, 19 starts were then late (`TestAWarmStartIsRefusedInTimeIfItsCoordinatorIsOnlySlow`).
