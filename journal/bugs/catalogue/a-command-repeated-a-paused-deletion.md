# A command repeated a paused deletion, and deleted a title that was imported again

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The node of a `wick catalog delete` of 3,000 titles was paused after the first step. The first title was imported again, and played. The command then deleted the new revision too, and reported success, in 3 of 3 runs.

**Cause.** The node woke and answered 503. The command repeated the request by itself, and that was a new deletion. [An earlier fix](changes-that-were-held-up-or-overtaken.md) had covered only one of the ways to stop halfway.

**Fix.** A repeat now [names the first try's place](a-commands-late-request-undid-later-decisions.md), so it stops at such a title. Where there are no places, during an upgrade, the command does not repeat a deletion.

**Test.** `TestACommandWhoseLargeDeletionWasPausedDeletesNoTitleTwice`. The tester's script now passes too.

**Cost.** During an upgrade, the operator must repeat a deletion that a fault has stopped.

**What it leaves.** A script that repeats a deletion and names no place asks for a new one, and gets it. Nothing tells that from a wish to delete the new revision. The 503 stays, since 0.3's manual tells scripts to repeat after one.
