# An upgraded cluster noted no takedowns until the next decision

**Found by** an independent test of upgrades and recovery, by a model.

**How it showed.** A title was withdrawn under 0.3, after the last backup. After an upgrade, the loss of every ledger and a restore, it played.

**Cause.** A note is placed by the ledger's trail, which began only with the first decision under version 4.

**Fix.** The command that raises the version begins the trail.

**Test.** `TestRestrictionsCanBeNotedAsSoonAsTheVersionHasRisen`.

**Cost.** None.
