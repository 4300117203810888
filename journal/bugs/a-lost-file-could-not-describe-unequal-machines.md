# The steps for a lost cluster file left a node down (partly open)

**Found by** an independent test of the manual's procedures, by a model.

**How it showed.** Three machines had one node each, and a fourth had two on other ports. No `wick init --ids` could describe that, so one node stayed down.

**Cause.** `wick init` gives every machine the same count of nodes and the same ports.

**Fix.** The manual now describes only machines that are alike, and repeats `wick join --remote` for each other one, which writes its file for the ids that it has. That brought back all five nodes. It takes a majority on machines that are alike. More would need a new form of argument.

**Test.** `TestALostFileIsWrittenAgainForMachinesThatDiffer`, which is expected to fail, has no such majority.
