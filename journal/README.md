# The journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry tells how things stood when it was written, so its names and figures may be out of date. [Architecture](../docs/architecture.md) describes today's design.

These are the entries to start with. The folder has the rest, and [bugs](bugs) has the stories of single bugs.

| subject | entries |
|---|---|
| the goal | [The main job](main-job.md), [wick without its mechanisms](ablations.md) |
| scheduling | [How the nodes talk](dispatch.md), [Slots for a start](start-width.md), [Lookahead](lookahead.md), [Hedging](hedging.md), [Runs](runs.md), [What to prewarm](prewarm-demand.md), [Fewer rules](fewer-rules.md) |
| overload | [Tickets and steering](tickets.md), [What gives way first](buffers-before-quality.md), [Overbooking](overbooking.md), [Unsaved segments](unsaved-bytes.md), [Losing half of a cluster](losing-half.md) |
| scale | [A coordinator for 1,000 nodes](headroom.md), [Leasing runs](leasing-runs.md), [Workers](workers.md), [Separate machines](separate-machines.md) |
| consensus | [Every node votes](voters.md), [Raft](consensus.md), [Elections](elections.md), [A leader that half works](half-working-leader.md), [A node's health](health.md) |
| recovery | [Old and empty disks](recovery.md), [One merge](one-merge.md), [The read lease](read-lease.md), [Only a command founds](only-a-command-founds.md) |
| storage | [The ledger](ledger.md), [The store](store.md), [Repair](repair.md), [The archive](archive.md), [Tracks' names](track-names.md) |
| video | [The same bytes from any node](real-video-bytes.md), [Encoder processes](encoder-processes.md), [A cold start's steps](start-steps.md), [Audio in pieces](sound.md), [Sources](sources.md), [Four parts, not kept](four-parts.md) |
| serving | [Warm segments](warm-serving.md), [The front](front.md), [Signed URLs](signed-urls.md), [Encryption](encryption.md) |
| operating | [Late changes](places.md), [A key for each machine](a-key-for-each-machine.md), [Restarts](restarts.md), [Upgrades](one-version-back.md), [Kubernetes](kubernetes.md) |
| testing and measuring | [The simulation](simulation.md), [Fault tests](fault-tests.md), [The independent check](independent-check.md), [The load generator](load-generator.md), [Viewers of real video](capacity.md) |
| old figures | [Release 0.1](first-release-figures.md), [0.2](second-release-figures.md), [0.3](third-release-figures.md) |
