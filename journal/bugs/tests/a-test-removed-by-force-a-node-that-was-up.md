# A test removed by force a node that was up

**Found by** CI, in `TestJoinEndsOnceItsNodesAreRemoved`, more than once.

**How it showed.** "n4 is up, so its copies can move before it goes: remove it without force".

**Cause.** The test. It forced the removal as soon as the newcomer was ready, and so passed only while the cluster had yet to count that node as up.

**Fix.** It runs `wick remove`, as an operator would.

**Cost.** None.
