# Encoding a sample twice

## The problem
A segment's hash is that of its first encode. A machine whose decoder or memory is faulty therefore saves wrong pictures for ever, and nothing notices. `TestADecoderThatErrsOnlyBeyondItsSamplesMakesNoSegment` shows a decoder that passes the encoder's own test and still spoils a title. Workers make this likelier, since a cluster may see thousands of strange machines in a month.

## Options
Only the last was built. The costs are by calculation.

| design | why not |
|---|---|
| Encode every segment twice before saving it. | It is the only way to save no wrong byte, and it halves the viewers that a core carries. |
| The coordinator samples claims, and queues second and third jobs. | The queue has one job a segment, and would need a kind that saves nothing. A check would die with its epoch. To list a worker's titles, it would have to remember millions of pairs in an evening, and a new coordinator would know none of them. |
| The maker offers a sample, a member repeats it, and another member decides. | It trusts the maker to offer honest samples. But a worker is trusted with its bytes anyway. |

## Cost
A node offers one segment in 100, and at most one a minute. In simulated time (`TestTheSampleIsSmallAtAnyPace`):

| the node makes | checks an hour | share of its segments |
|---|---|---|
| 10 a second | 59 | 0.16% |
| one in 2 s | 18 | 1% |
| one a minute | 6 | 10% |

A member runs one check at a time, so it never gives more than a core. With few members and many workers, that limit sets the pace: 3 members need about 8 minutes to check each of 1,000 workers once.

The second encode is outside the gate. Inside it, background work never runs on a node that is full, which is just when workers are added. Promoted inside it, a check would take a slot from a viewer. Outside, it first runs at the lowest OS priority, and after about 20 s as one more thread. So a member that is never idle gives about 7% of one core.

## Wrong guesses
- The first version sampled every saved segment. But half of a shared start is made by another node, so a faulty helper would have got a sound member convicted. Only segments that one node made are samples now.
- A rule of "whoever is outvoted goes" can remove every node, one at a time, if the encoder itself is not deterministic for some title. Recipes 1 to 3 are known not to be, on damaged pictures. They are not checked, and the coordinator dismisses at most half of the nodes.
- A convicted worker does not exit. Its supervisor would start it again under a new id, and it would spoil more titles.

## What remains
Segments that were saved before the fault was found stay wrong until `--reencode`. A node knows only the titles that it worked on since its process started. If a worker vanishes before its verdict, only the sampled title is listed. The list is a setting of the ledger, which a restore does not bring back.
