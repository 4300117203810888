# A pin outlasted a withdrawal that raced with it

**Found by** a model that read the code. A unit test confirmed it.

**How it showed.** Both were confirmed, and the withdrawn title was pinned. Neither order gives that: a withdrawal drops a pin, and a withdrawn title takes none.

**Cause.** A pin looked at its title once, and not when it was made again. A withdrawal said nothing of a pin that it did not see.

**Fix.** Each attempt at a pin looks at the title. A withdrawal always decides about the current revision's pin, so the ledger orders the two. A deletion need not, since the coordinator drops a deleted title's pin.

**Test.** `TestNoPinOutlastsAWithdrawalThatRacesWithIt`, `TestACommandsTakedownDoesNotYieldToAPin`.

**Cost.** One small key for each title that was ever withdrawn.
