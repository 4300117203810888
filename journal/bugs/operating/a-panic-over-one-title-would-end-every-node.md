# A panic over one title would end every node

- **Found by:** an independent review of the design, by a model.
- **How it showed:** Only by reading. A request could be made to panic, and net/http caught that. The same mistake in background work would have ended the node, and then each one that took the work over.
- **Cause:** No goroutine outside a handler recovered.
- **Fix:** Package `contain` turns a panic into an error with its place. It covers the making, joining and pricing of parts, stills, an import's rows, the checks of sources, and webhooks. Prewarm begins again without the title at which it failed. A coordinator whose queue panics resigns, and goes on serving. The ledger, the log, repair and a worker's gate still end the node, since their state could be half changed.
- **Test:** `TestPrewarmGoesOnWithoutATitleThatMakesItPanic`, `TestACoordinatorWhoseQueuePanicsResigns`, `TestWorkThatPanicsFailsOnlyItsPart`, `TestAnEncoderThatPanicsAtAPlanFailsOnlyThat`. Each plants its panic.
- **Cost:** A title that made the queue itself panic would still cause one election after another, though no node would end.
