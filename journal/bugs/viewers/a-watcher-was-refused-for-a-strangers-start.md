# A viewer who was watching got 503 because of a stranger's start

**Found by** a review of the scheduler, by a model.

**How it showed.** A request that followed a saved segment was refused after 2.5 s if a new viewer had just opened the title, or wanted the same segment. So was a player that sent `su` after a stall.

**Cause.** The coordinator's word about a job decided for every request that waited on it.

**Fix.** The origin decides for each request, in `isNewcomer`. Only one to which nobody can be playing on, or whose player says `su` without `bs` and was not just given the segment before, is refused for a hold-up.

**Test.** `TestOnlyAStartIsRefusedAndWithItsTrueReason`.

**Cost.** A new viewer without CMCD who resumes just after a saved segment waits as a watcher does. The two requests are the same bytes, so no rule can refuse one and hold the other.
