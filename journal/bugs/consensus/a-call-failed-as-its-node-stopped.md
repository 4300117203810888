# A call failed as its node stopped

**Found by** CI, where `TestRotateTheSecretWhileViewersWatch` failed now and then.

**How it showed.** A POST to a node that was restarting ended with "use of closed network connection", and in an earlier run with "broken pipe".

**Cause.** By the error and the code: a node that stops closes its idle connections. net/http repeats a call that meets that, but not if the close falls between the headers and the body.

**Fix.** The client sends a call once more if it could not be written.

**Test.** `TestACallThatCouldNotBeWrittenIsSentOnceMore`, which injects the error. The race itself was not reproduced.

**Cost.** An upload that a node refuses early may be sent twice.
