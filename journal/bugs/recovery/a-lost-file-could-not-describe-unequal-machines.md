# The steps for a lost cluster file left a node down

**Found by** an independent test of the manual's procedures, by a model.

**How it showed.** Three machines had one node each, and a fourth had two on other ports. No `wick init --ids` could describe that, so one node stayed down.

**Cause.** `wick init` gives every machine the same count of nodes and the same ports.

**First fix.** The manual described only machines that are alike, and repeated `wick join --remote` for each other one. That brought back all five nodes, but took a majority on machines that are alike.

**Fix.** `wick init` takes one argument for each node, as in `n4=delta:8400`, so any cluster can be described. The manual's detour is gone.

**Test.** `TestALostFileIsWrittenAgainForMachinesThatDiffer`.
