# The bench left a request on a silent node

**Found by** CI on a busy machine, where `TestViewersLeaveANodeThatFails` had one start fail after 40 s.

**Cause.** By the code: a viewer chose a node, the node left the rotation, and only then was the request tracked. Requests were moved only at the moment of leaving, so this one waited until its viewer gave up. The bench then blamed the cluster for a failed start.

**Fix.** Every check of a node that is out moves its requests, if another node is in.

**Test.** `TestARequestThatWasSentAsItsNodeLeftTheRotationIsMoved`.

**Cost.** None.
