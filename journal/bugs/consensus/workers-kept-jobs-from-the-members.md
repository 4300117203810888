# Workers with a bad route kept jobs from idle members

- **Found by:** an independent test of the core, by a model.
- **How it showed:** 40 workers that could not save had 35 of 40 starts refused, and viewers waited for 20 s. Two that could not reach a source held a start for 14 s. One such worker made `wick warm --wait` fail, and blame the source.
- **Cause:** A stuck lease was hedged on the emptiest node, which was another worker. Two leases that waited for a source were taken to prove it silent, and one was enough to list it as failing, whoever held them.
- **Fix:** A job that only workers hold goes to a member next. Only a member's wait counts against a source.
- **Test:** `TestAJobThatGuestsHoldUpGoesToAMemberNext` and `TestAGuestThatCanNotReachASourceDoesNotHaveItBlamed`.
- **Cost:** Members get more hedges. A source that is silent under a worker's prewarm is listed only once that read has timed out and a member has tried.
