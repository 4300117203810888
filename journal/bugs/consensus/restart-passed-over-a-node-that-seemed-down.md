# `wick restart` passed over a node that only seemed down

**Found by** a model's run of an upgrade. It showed once. The cause below was found by reading, and is not proved to be that run's.

**How it showed.** The command exited with 0, and one node still ran the old program.

**Cause.** It chose its nodes once, from the coordinator's view, and silently left out those that were not up there. A running node is not up after a brief silence, or until a new coordinator has heard from it.

**Fix.** After the others, it asks each node that it left out. It restarts one that answers, and fails if it can't. It names one that does not answer, and still exits with 0 then, as in 0.3: a dead node starts with the new program anyway.

**Test.** `TestRestartPassesOverNoNodeThatOnlySeemedDown`.

**Cost.** Up to 5 s more when a node is down.
