# How much log to keep, and when to relay it

## The problem
A save takes about 100 bytes of log. The log was cut to 256 MiB at most, which is 50 s at 50,000 saves a second. A member that was away for a minute then had to copy the whole ledger. For 1.35 billion records that is 88 GB and 12 minutes, by calculation from ledgers of 5 and 22 million.

At that pace a leader of 64 members also sent 2.7 Gbit/s, since relays were used only from 256 nodes, or for hosts with eight.

## The length
| option | verdict |
|---|---|
| A quarter of the ledger | To apply a record takes 8.2 µs, and to restore one 0.5 µs. So a log of over a tenth of the ledger is slower than a snapshot. |
| A tenth of the ledger | Every start reads the whole log: 195 MB/s in `BenchmarkOpen`, on a busy machine. The largest ledger would add 45 s to each restart, on quiet days too. |
| **The last 15 minutes, up to a tenth of the ledger** | Built. A quiet cluster keeps what it kept before. |

Ten minutes at 50,000 saves a second are 3 GB, so they are kept once the ledger has 460 million records. With fewer, the snapshot takes under four minutes, and the replay would take longer. `TestTheLogIsKeptInProportionToTheStateMachine` shows both cases on simulated time, with small sizes. Nothing ran at the real size.

**The cost** is up to 23 s more for a restart at that peak, by calculation. A start could skip the old files, whose first records say enough. That was not built, since it would also skip their check for rot.

## The relays
Every group now has a relay while the leader would have to send over 200 Mbit/s, until that falls to half. With 41 simulated nodes on hosts of their own, the leader sent each entry 9 times in place of 40. The extra hop [cost no measurable time](fan-out.md#whom-to-send-to-at-once) earlier, and was not measured again.
