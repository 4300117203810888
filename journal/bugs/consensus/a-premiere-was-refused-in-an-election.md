# A premiere's viewers were refused during an election

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** Up to 91 viewers of a premiere got "every encoder is busy" after 0.38 s, and the election ended 0.2 s later.

**Cause.** A viewer who might start warm waited only 375 ms for a verdict, which is less than it takes to notice a silent leader. The origin then refused on the last view.

**Fix.** An origin refuses for want of slots only once a coordinator has shown that it had a majority after the verdict was due. Otherwise it holds the viewer for the next one, for up to 2.1 s, and then gives the true reason.

**Test.** `TestANewViewerIsHeldThroughAnElection`.

**Cost.** A refusal for a verdict that was lost comes up to 250 ms later.
