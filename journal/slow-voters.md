# A bare majority with slow voters

## The problem
When 99 of 200 nodes [died at an evening's peak](separate-machines.md#the-first-evening), there were seven terms in a minute. The loss alone is harmless, and so are slow nodes alone. It takes a bare majority with a node that is silent for seconds.

On 15 real nodes with emulated encodes, seven were killed while two of the rest kept pausing. In five runs of 3e978b05, the first election took 2 to 35 s, and four runs had three coordinators in 45 s. There were three causes:

- A leader resigned after 5 s without a majority, or after 0.75 s if it was new. A commit needs each voter at some time, so that swapped an easy condition for a hard one.
- An election needed every voter within the same 0.26 s, and again within 1.5 s.
- A slow leader gave no vote while it led. Once out of office it had the longest log, and won again.

## Each rule by itself
`go test -tags manual ./internal/cluster/raft -run PrintBareMajorities -voters 15 -seeds 40` runs the real code on simulated time. Two of the eight survivors pause for 0.2 to 7 s, and run for 0.1 to 0.6 s in between. Each row adds one rule to the row above. A cell has the share of the next 45 s in which a sound node led with its first entry committed, and the mean number of elections. The first two rows have 100 seeds.

| | the leader dies | it survives | it survives, and is one of the slow |
|---|---|---|---|
| before | 40%, 2.3 | 42%, 2.3 | 32%, 2.1 |
| a leader stays | 68%, 1.0 | 91%, 0.3 | 30%, 0.6 |
| an election outwaits | 79%, 1.0 | 98%, 0.1 | 36%, 0.7 |
| **a slow leader hands over** | **79%, 1.0** | **98%, 0.1** | **80%, 1.0** |

These are the seconds until a sound node first led, as p50 / p90 / max. 45 means never.

| | the leader dies | it is one of the slow |
|---|---|---|
| before | 12.9 / 26.8 / 44 | 17.9 / 45 / 45 |
| a leader stays | 11.8 / 27.6 / 45 | 45 / 45 / 45 |
| an election outwaits | 9.4 / 14.9 / 19.5 | 45 / 45 / 45 |
| **a slow leader hands over** | **9.4 / 14.9 / 19.5** | **9.1 / 14.0 / 17.2** |

So staying, alone, makes a slow leader worse. The three belong together.

With 61 nodes and 8 seeds, the first column went from 35% to 81%. With three nodes, one of them slow, a slow leader was never replaced, and now is after 5 s at the median.

**On real nodes,** the first experiment ran again on a quiet machine: five seeds, six times each. That build also serves [unsaved segments](unsaved-bytes.md) while commits are late, so these are not the gains of these rules alone.

| | 3e978b05, five runs | now, 30 runs |
|---|---|---|
| coordinators in 45 s | 3, 3, 3, 3, 1 | always 1 |
| stalls, % | 0.3 to 18 | 0.02 at most |
| 503s to viewers who were watching | 422 to 1,497 | none in 24 runs, and 1 or 2 in the others, which I did not trace |
| cold starts served, of 126 | 0 to 53 | 85 to 125 |

In the 24 runs without a 503, at least 95% of the starts after the first election were served in time. With the coordinator among the slow, one seed served 103 to 106 in six runs, where 3e978b05 had served 14 and 35.

**The floor is about 8 s here,** by calculation. The pre-votes, the votes and the first commit each need both slow voters. One that is awake answers two steps in a row, which leaves a wait for both and then two waits of about 2 s. A coordinator that began before its first commit would save the last of those. That was not built, since read leases and takedowns rely on a coordinator's ledger being current.

## Staying
A leader stays for 25 s if its majority was bare already, or if its silent voters are degraded. The old rule still decides when it stops sending appends to those whom it can't hear, so a deaf leader holds nobody's loyalty for longer than before. It pings them instead. An append every few seconds would have done too, but each would cancel a restart handshake, which needs 2 s of quiet.

My first test failed because a silent follower lost its mark as degraded. Once the dead and the slow were most of the followers, none stood out. A follower now recovers only while it answers.

## Outwaiting
| option | verdict |
|---|---|
| Lengthen `campaignLife`, and `handshakeGrace` with it. | Every restart with an absent node would take as long as the longest pause. |
| Let each node remember pre-votes from one campaign to the next. | Among 101 survivors, a node's turn comes once in 35 s. |
| Skip the pre-votes of silent nodes. | A minority would raise its term, and depose a sound leader when it returns. |
| **One candidate goes on, and old votes count if their voters are steady.** | Built. The others were rejected by reasoning. |

### Why an old vote is safe
A node may vote, restart on an older disk or an empty one, and forget. It votes again only after one of two things.

**A leader readmits it.** That takes an entry which a majority commits after the restart. The candidate lacks that entry, so that majority refuses it. This needs no clock.

**A restart handshake gives it a verdict.** The danger is a handshake that did not learn of the candidate's term. Until now time ruled that out: a handshake with absent nodes waits 2 s, and votes lasted for 1.5 s. Younger votes still elect by that rule. Older ones elect only if a majority is *steady*: each gave the same random incarnation with its pre-vote and with its vote. A node draws a new one when it restarts, and when it answers a handshake's later rounds.

1. wick assumes that the silent and the rolled-back nodes are together fewer than a majority. So one steady voter answered that handshake from a sound disk.
2. The handshake's later rounds began after the forgotten vote, and so after every pre-vote. Its first round may be older, and reads no term.
3. That voter's incarnation did not change between its pre-vote and its vote. So it answered after its vote, and gave the candidate's term.
4. So the handshake fenced a later term, and nobody whom it let in votes in the candidate's.

Emptied disks never count as sound in a handshake, so for them step 1 needs no assumption. For rolled-back disks it is the assumption on which committed entries already rest. My first random test broke it by mistake, with two paused nodes, one cut off and one rolled back out of seven. It lost a committed entry, as the stated limit says.

A node of cluster version 9 gives no incarnation. While its vote is needed, the votes last for 1.5 s as before, and only the pre-votes are outwaited. No message is new.

## Handing over
A node counts itself as slow for a minute after one pause of 2 s, after two of 0.5 s, or after it is ousted. It then sends a candidate the entries that this one lacks. The candidate ends with a prefix of a log that could have won, and with all that it had committed.

What went wrong first:

- **An ousted leader with a slow disk won again in 8 of 12 seeds.** Its own ballot took longer than its turn took to come. It now waits for a candidate as a node does that has failed.
- **Entries that took several messages** were overtaken by the giver's own refusal, so the candidate handed it the turn. A candidate now ignores refusals from a node whose entries it is taking.
- A leader that woke from a long pause took every follower for absent, and so kept dead monitors. I saw that by reading.

## What is left
- Nobody is elected while a needed node is stopped, and cold starts are refused meanwhile.
- A candidate outwaits only if it hears half of a majority. Two slow voters among three survivors are too many: five nodes went only from 31% to 46%.
- The restart handshake does not outwait slow nodes.
- The monitors may oust a sound leader of a bare majority after one pause, and its successor then waits for the slow voters.
