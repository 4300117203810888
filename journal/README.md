# The journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry tells how things stood when it was written, so its names and figures may be out of date. [Architecture](../docs/design/architecture.md) describes today's design.

The commits between 3e978b05 and 54564189 were lost, and with them the code of the designs that lost in that time. 54564189 has all that was kept. Some entries still name those commits, by hash or by subject.

These are the entries to start with. The folder has the rest, and [bugs](bugs) has the stories of single bugs.

| subject | entries |
|---|---|
| the goal | [The main job](main-job.md), [wick without its mechanisms](ablations.md) |
| scheduling | [How the nodes talk](dispatch.md), [Slots for a start](start-width.md), [Lookahead](lookahead.md), [Hedging](hedging.md), [Runs](runs.md), [What to prewarm](prewarm-demand.md), [Prepared ladders](prepared-ladders.md), [Their losses](prepared-losses.md), [Fewer rules](fewer-rules.md) |
| overload | [Tickets and steering](tickets.md), [What gives way first](buffers-before-quality.md), [Overbooking](overbooking.md), [A floor and a rank](floor-and-rank.md), [Viewers a core](viewers-a-core.md), [Players' habits](what-a-viewer-plays.md), [Unsaved segments](unsaved-bytes.md), [Doing without commits](doing-without-commits.md), [Who is watching](who-is-watching.md), [Losing half of a cluster](losing-half.md) |
| scale | [A coordinator for 1,000 nodes](headroom.md), [Leasing runs](leasing-runs.md), [Shares](shares.md), [The big night](big-night.md), [Workers](workers.md), [Separate machines](separate-machines.md) |
| consensus | [Every node votes](voters.md), [Raft](consensus.md), [Elections](elections.md), [A leader that half works](half-working-leader.md), [Slow voters](slow-voters.md), [A node's health](health.md) |
| recovery | [Old and empty disks](recovery.md), [One merge](one-merge.md), [The read lease](read-lease.md), [Only a command founds](only-a-command-founds.md), [Limits, and not bugs](stated-limits.md) |
| video | [The same bytes from any node](real-video-bytes.md), [Encoder processes](encoder-processes.md), [A cold start's steps](start-steps.md), [Audio in pieces](sound.md), [Sources](sources.md), [Four parts, not kept](four-parts.md), [Encoders for prepared ladders](prepared-encoders.md), [Their quality](prepared-quality.md), [Their search](prepared-search.md), [What HDR needs](hdr-ladder.md) |
| storage | [The ledger](ledger.md), [The store](store.md), [Repair](repair.md), [Zones](zones.md), [The bad night](bad-night.md), [The archive](archive.md), [Writing through](writing-through.md), [Tracks' names](track-names.md) |
| serving | [Warm segments](warm-serving.md), [Uncached requests](uncached-requests.md), [The front](front.md), [Signed URLs](signed-urls.md), [Subjects](subjects.md), [The edge function](edge-function.md), [Revocations](revocations.md), [Encryption](encryption.md) |
| operating | [Settings](settings.md), [Seeing the catalogue](seeing-the-catalogue.md), [Pruning](pruning.md), [Opening during a restore](opening-during-a-restore.md), [Scheduled backups](scheduled-backups.md), [Late changes](places.md), [Unknown columns](unknown-columns.md), [Removals and labels](removals-and-labels.md), [A key for each machine](a-key-for-each-machine.md), [Restarts](restarts.md), [Upgrades](one-version-back.md), [Kubernetes](kubernetes.md) |
| testing and measuring | [The simulation](simulation.md), [Whole nodes on simulated time](simulated-time.md), [Fault tests](fault-tests.md), [Busy hosts](busy-hosts.md), [The independent check](independent-check.md), [Checking version 10](checking-version-10.md), [The load generator](load-generator.md), [Kinds of client](kinds-of-client.md), [Viewers of real video](capacity.md), [Viewers on 24 cores](viewers-on-24-cores.md) |
| old figures | [Release 0.1](first-release-figures.md), [0.2](second-release-figures.md), [0.3](third-release-figures.md), [0.5, or cluster version 9](version-9-figures.md), [one queue on 0.5](one-queue-figures.md) |
