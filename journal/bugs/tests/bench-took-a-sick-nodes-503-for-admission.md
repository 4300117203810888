# `wick bench` took a sick node's 503 for a refusal by admission

**Found by** CI, in `TestViewersLeaveANodeThatFails`, on a busy machine.

**How it showed.** Viewers of a node that answered everything with 503 were recorded as turned away, and did not move to another.

**Cause.** After a 503, a viewer asks the node's `/readyz` whether it is well. No answer in 400 ms counted as "well".

**Fix.** The viewer waits for the answer while the node stays in rotation. The refusal is timed without that wait.

**Test.** `TestViewersLeaveANodeThatFails/cut_off,_and_slow_to_say_so`.

**Cost.** None.
