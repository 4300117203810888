# Knowing a source, and reading it once

## A touch is not an edit
The first release knew a source by its size, its time or ETag, and three samples of 64 KiB. A `touch` ended a title's unsaved segments for good. Dropping the time would have let in a master that was rendered again at a constant bitrate, which keeps its size and may keep the samples.

A source now has a digest: a hash for each of up to 64 stretches. While the store's own mark of the version is unchanged, nothing is hashed. After a touch, a read proves only its stretch, until one node has read the file through and recorded the new mark.

The hard case is a source with no digest yet: every title of the first release, and most of a large import. There were three ways to treat it.

| option | why not, or why |
|---|---|
| Digest at import, always. | 40,000 masters take days to read, and it does nothing for old titles. |
| Digest only what viewers play. | It saves reading, but leaves the rest open to an unseen edit for ever, and spends the store's bandwidth just when a viewer needs it. |
| Digest everything in the background, slowly. | Chosen. It costs one reading of the library, which the changelog warns of. |

These were weighed, not measured. A file that is touched before its turn can't be told from an edited one by any record, except the saved segments. So wick makes those again. If all come out the same, the whole title is the new file's, and nothing is mixed even if the file was edited.

The library's own tests passed throughout, and the first run on a cluster still failed. A job kept the plan that it was opened with, and went on reading the old path for as long as a viewer asked. A segment's failure outlived the import that mended it by 30 s. After the first fix of that, it failed again in one run of two, because a success elsewhere in the title erased the note of which source had failed.

## Unknown is not the same
That design had two holes, both in the hours or days before a large file has its digest. The file was known by its modification time, which a patch can keep. And an import that could not compare two files called them the same, so a corrected master was "updated" and never played.

A record without a digest now names the file's version, which includes the time of its last change. No program can set that back. The price is that `chmod` or `mv` on such a file now takes the proof by saved segments. Files of earlier releases get their version first thing, on trust, since to prove them all would encode the whole store again.

An import now has three answers: the same, other, and unknown.

| when it is unknown | why not, or why |
|---|---|
| Always read the file through. | It is simplest. But to move a library would take as long as to read it, and its titles would be broken meanwhile. Nor can it help a title with no digest. |
| Refuse the row. | One `chmod -R` would stop every nightly import. |
| Read through only for `--replace`, and make a revision of what stays unknown. Otherwise say "not verified", and hold every read to the old record. | Chosen. |

These were weighed, not measured. I first let a reader go on once the proof had passed. But it may already hold blocks of the old cut, and so would mix two cuts within one segment. It now fails, and the work starts over under the new record. A part that was suspended through the whole proof is refused when it is joined. A gap remains: a segment that is joined just before the proof ends, and recorded just after. To close it, a claim would have to name its source's record.

A bucket's version is asked for only once the key gives another. The first design always asked for it, which doubled every request under a policy that grants only `s3:GetObject`.

## Broken until it is mended
The coordinator forgot a failure after 77 s, and any success in the title ended it. A longer memory would still die with the coordinator, and would never notice a mend that no viewer tested. So the fault is a setting in the ledger, and the node that met it makes the failed segment again from time to time. If the title's owner did that, a file that only some nodes can read would go back and forth between broken and mended.

## Reading once
Sound is interleaved with the picture, so a node that makes only the sound still needs every block. Parts on two nodes both need the lead-in. A cache in each node can't help with either. The table has the bytes that the store sent, over the bytes of the stretch that one viewer played, on 3 nodes.

| design | 40 s of ProRes | 5 minutes of H.264 with 10 s GOPs |
|---|---|---|
| the first release: 1 MiB at a time, anew for each part | 2.67 | 6.85 |
| a cache in each node (f914492) | 2.07 | 3.07 |
| each block has an owner, which the others ask (1ae0962) | 1.00 | 1.05 |

The middle row was measured on a later build with the owners left out. Sending all of a title's work to one node would also read once, but takes from the scheduler the choice that makes starts quick, so I did not build it.

An owner is found by rendezvous hashing, for 16 blocks at a time. It answers at once that it has heard, so a stuck one costs 150 ms, after which a node reads for itself. It passes on only blocks of the recorded version. Blocks that a node asks for and blocks that it owns have different keys in its cache: with one key, two nodes that each took the other for the owner would wait on each other.

## Round trips
A demuxer finds its way one read after another: the head, then the index, which is 3.8 MB for a 90-minute MP4, then the pictures. The import now records what opening reads, so that comes in one round trip and the segment's bytes in a second. A first byte at 100 ms adds 0.18 s to such a film's start. A 40 s clip had 0.25 s added, which I did not trace.

I also took a start that was 0.3 s slower on the long film for the cost of parsing its index. Parsing takes 15 ms, and on a quieter machine the gap was 0.09 s.

An MXF file is opened by walking all its partitions, and only 32 ranges are recorded. A long one on a slow store was not measured, and is likely to start late.

## How a source is read

A node fetches all of a segment's bytes at once, in blocks of 1 MiB, and keeps 256 MiB of them. Each block of a URL is read by one node, from which the others take it. So parts, renditions and tracks share one reading wherever they are made.
