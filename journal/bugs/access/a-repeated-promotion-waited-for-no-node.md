# A repeated promotion waited for no node

**Found by** an independent test of the fixes of takedowns, by a model.

**How it showed.** `promote` or `discard` was interrupted while it waited for a node that was cut off. The repeat said at once that nothing is staged, while that node served the deleted revision for 10 s more.

**Cause.** Only a success and a 412 waited for the nodes' leases.

**Fix.** That refusal waits too.

**Still open.** The repeat of an interrupted `wick profile set` finds no title out of date, so it starts no import, and nothing waits.

**Test.** `TestARepeatThatFindsNothingStagedWaitsForEveryNode`.
