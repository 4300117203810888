# When every disk may have gone back

If all disks go back to snapshots, the cluster has the same bytes as after a power cut at that moment. Two things outside it then know more than it does, and each gave a wrong answer:

- The archive has segments of titles that the ledger lacks. If one was imported again and saved before the keeper's first listing, it could get other bytes.
- A webhook's receiver kept the state that it had heard last, for good.

## Telling such a start from others
A rollback of all disks needs a start through which no member kept running. A rolling restart is none.

| option | verdict |
|---|---|
| Every member's boot in the ledger is new | That is true after a rolling restart too. |
| A leader that has followed no other in its process notes it | If it dies first, its successor has followed a leader, and notes nothing. |
| A starting node asks all its peers whether they were ready | It would wait for the dead ones, in the very start that must be quick. |
| **It asks only the leader, and notes a cold start with its boot unless that one's boot is noted** | Chosen. The first note after a cold start can't find such a leader. It costs one call at each start. |

A node that wins an election just after its own restart notes one too many, which is harmless.

## The archive
| option | verdict |
|---|---|
| Every save after every restart asks the bucket first | Up to 1 s more for cold starts, for all titles. |
| An import waits for the first listing, or gets 503 | A bucket that is down would stop all imports after a power cut. |
| **The cold start says that a search is due** | Chosen. Saves already ask the bucket while the catalogue is ahead of the search. So only an import before the first listing costs anything. |

I did not make saves wait while the search is behind and the bucket is down. A title that is imported in such an outage could not start at all, and the harm that this prevents needs an encoder which makes other bytes the second time.

## Webhooks
| option | verdict |
|---|---|
| Tell every title again | A million titles take 8 minutes after each power cut, and a title that the snapshot lacks can't be named. |
| **One `catalog.resync` event** | Chosen. The receiver lists the titles, and so also finds those that are gone. |

A receiver that ignores the event keeps its stale state, as before.
