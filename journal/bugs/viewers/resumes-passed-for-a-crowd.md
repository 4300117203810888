# Viewers who resumed one title passed for a crowd

**Found by** an independent test, by a model.

**How it showed.** 300 viewers came to one cold title in 30 s, each to a place of its own. All were let in on 12 slots, and the 8 who had been watching stalled for half of their time.

**Cause.** A viewer's cost was divided among all who came to its title within about 2 s, wherever they began.

**Fix.** A crowd counts only by the share of its admitted viewers who began at the opening, or where somebody else was.

**Test.** `TestViewersWhoResumeOneTitleAtPlacesOfTheirOwnAreNoCrowd`. In the same run on real nodes, 33 now get in and none of the 8 stalls.

**Cost.** None seen. Those who come before the first of them has asked for a segment still pass for a crowd.

Taking each such viewer out of the count was weighed first. But those who are refused never show their place, so they alone would make a crowd again.
