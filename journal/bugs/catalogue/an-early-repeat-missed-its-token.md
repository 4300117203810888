# An early repeat did not get its token

**Found by** an independent test of repeated requests, by a model.

**How it showed.** A client that hung up and at once repeated `POST /tokens/NAME` with its key got 409 in 4 of 14 tries.

**Cause.** The repeat came between the first attempt's command and the record of its answer, and found the name taken.

**Fix.** A repeat that finds its own command applied waits for the first answer. So do a new webhook and a rotation of the admin token.

**Test.** `TestTheRepeatOfACreationThatIsUnderWayGetsItsSecret`.

**Cost.** If the first answer is lost, the 409 comes 5 s later.
