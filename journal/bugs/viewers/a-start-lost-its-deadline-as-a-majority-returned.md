# A start lost its deadline as a majority returned

- **Found by:** `TestThroughTheFront`, in two whole runs in a row on a host that withheld 30% of the CPU.
- **How it showed:** A request that came about 2 s before the majority returned was held for 3.2 s. Once it was a seek to a title's segment 1, and once a start at segment 0 of the same title.
- **Causes:** There were three ways to lose the deadline. The first explains the seek: the test's workload on simulated time showed the same failure in one of 60 runs. The start's failure did not come again, and either of the others would explain it.

| cause | fix | test |
|---|---|---|
| Another viewer began at segment 0, 180 ms after the seek. The coordinator took any request for the segment before as a sign that a viewer plays on, and such a viewer is not refused. | Another ticket's start is no such sign. Its playback still is, since a CDN may have merged the two viewers' requests. | `TestAStartIsAnsweredInTimeWheneverTheMajorityReturns` failed 48 of 48 runs before, and none after. |
| A start had no deadline for its fetch if its record came after 2.35 s, or if only the node's table of waits knew that it was a start. Nor had it one while it waited for the outbox. | One deadline covers the whole fetch. It is at 2.75 s, or 50 ms after the record. One at 2.875 s left the reply too little time on starved cores. | `TestAStartWhoseRecordComesLateIsStillAnsweredInTime` |
| HAProxy repeats a request that a node hands back with the same headers. After two such nodes, `X-Wick-Waited` said 0 for a request that was 1.2 s old. | The node sees that the headers are older than that front's usually are. | `TestARefusalCountsTheTimeOnANodeThatHandedTheRequestBack` |

- **Wrong guesses:** The longer hold for a slot acts only after 25 s. A sweep of lone starts against the majority's return passed, since the first cause needs two viewers of one title.
- **Not built:** The front's outer pass would write a fresh header, but its hash would choose the same node again. Reading the front's clock as it is would refuse starts early wherever that clock is slow.
- **Cost:** If a front's clock is set back, its starts may be refused up to 2 s early, for twenty times as long as the step, but 40 s at most. So may those of the slower of two fronts that share an address.
- **Found in review:** The deadline of the fetch also bound a viewer who played on at a node whose ledger lagged. A node's own guess now counts only once the coordinator could have corrected it.
