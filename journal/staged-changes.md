# Large changes are staged, sealed and then applied

## The problem
One entry for a large import held up every save: in simulation a small commit waited 3.8 s behind 8 MB. Release 0.4
therefore cut imports into steps of 2,000 titles and deletions into steps of 200. An import that was cut short stayed half
applied, a deletion could stop halfway with a 500, and a step of real titles could still take megabytes.

## The options
| option | whole or not at all | a save waits for |
|---|---|---|
| steps, as in 0.4 | no | one step, of any size |
| pieces, all applied by the seal | yes, and seen at once | the whole application |
| provisional keys, which the seal makes visible | yes, and seen at once | one piece |
| pieces, a seal, and then one entry for each part | yes, but seen in steps | one piece or part |

The second is the obvious one, and was not built. A part of 2,000 deletions takes about 60 ms of CPU to apply, so 35,000
would stop every node for a second and 500,000 for fifteen. The third makes every reader of the catalogue, and the order by
popularity, merge two views. We built the last. The places of the other rule make it safe: a part that is applied late
writes nothing that was decided meanwhile. Lists and backups wait for the last part.

A part after the seal can't be refused. Dropping the title that a rule refused and running the part again would be
quadratic when two machines import one catalogue at once. So one pass collects all refusals, and a second runs without them.

## What failed
Pieces were first sent back to back. In the simulation of 25 nodes behind a slow uplink, the leader then lost its office.
A piece is committed once a majority has it, so the copies for the other half probably piled up. With a rest of twice each
piece's time, 20 runs of 20 passed.

## Figures
Three nodes on four cores of a machine whose load was about 65, one run each. A viewer asked for cold segments throughout.

| | 0.4 | staged |
|---|---|---|
| import 500,000 stand-ins | 48 s | 32 s |
| its slowest cold segment | 0.25 s | 0.49 s |
| peak memory of the node that takes it | 643 MiB | 1,062 MiB |
| withdraw 35,000 | refused | 3.1 s |
| delete 35,000 | refused | 5.7 s |
| its slowest cold segment | | 0.41 s |

The node needs more memory because it holds the whole command before it sends any.
