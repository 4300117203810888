# Seeing the catalogue and the traffic

**The problem.** "What fills the disks?" took one call of the API for each revision. Nothing said what had been sent, or when a title was last played. To change a date by CSV took every row's source.

## Bytes by title
| option | why or why not |
|---|---|
| A total for each title in the ledger | The answer would be at hand. But every claim would write a second key on every node, and older ledgers and backups would need a pass to get it. That is a cost on the path of each cold start, for a question that is asked once a day. Not built. |
| Ask the nodes what they hold | They would miss the archive, and the nodes that are down. Not built. |
| **Add up the records when asked** | It costs nothing until somebody asks. |

`BenchmarkAMillionTitles` has a million stand-in titles and 20 million records, in a ledger that was just written. On three cores of a shared machine, as the mean of three runs, the 50 largest titles took 20 s. A page of 2,000 titles took 0.13 s, so all million take about a minute before any JSON. The guess had been 4 s for the first. At the 270 million records of the largest library, that order would have taken minutes.

### Adding up faster
`BenchmarkDiskBytes` has a million titles and 38 million records with checksums. The old and the new scan ran in one process, twice each, on three busy cores:

| | seconds |
|---|---|
| each record decoded, one thread | 23.5 to 31.4 |
| only its size and holders read, one thread | 12.9, 14.1 |
| the same in three threads, which other work shared the cores with | 10.2, 11.1 |

Two thirds of what is left is Pebble's iterator, so one node has little more to gain: 270 million records are about 100 core-seconds. But every node has the whole ledger, so the ranges are now dealt out to as many as 32 nodes, and a part whose node fails is done by the one that was asked. With 16 nodes of one thread, 270 million would take about 6 s, and each would read 1.1 GB. That is calculated: no ledger of that size was tried.

## Viewers
A count of tickets or connections at each node does not add up: a balancer sends one viewer to all of them. The seconds of video that a node sends do, and their rate is the number of viewers. It misses those whom a CDN serves, as anything at the origin must.

Each node keeps its own hours and last plays in a note on its disk. Through the log, 200 nodes would each commit a list of titles every few minutes. The price is that a lost folder loses its share of the history.

## An export that imports again
An export has no passwords, so its sources can't be taken as they stand: the import would move each title to a URL that fails. A row from an export that still has the title's source, less its password, therefore says nothing of the media. That is the same as a row with only an id and a date, and both take one path, which reads no file.

The export's state can't be obeyed, or an old file would release a title. It can't be ignored either, or an export would air a withdrawn film in a new cluster. So a row is bad if its title would lack a restriction that the row names.
