# A refusal left no line in the log

**Found by** a check of the journal and the manual against the promises, by a model.

**How it showed.** Viewers got 503, and the nodes' logs said nothing.

**Cause.** Refusals were only counted.

**Fix.** Each reason gets a line at once, and then at most one in 10 s, with its cause and a count of those passed over.

**Test.** `TestRefusalsAreLoggedByReasonAtALimitedRate`.

**Cost.** None.
