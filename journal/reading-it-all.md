# Reading every source whole

## The problem
Release 0.4 planned a large file from samples, and took its digest later, at 64 MiB/s a node. Five known issues came of that. Zeros and inserts with other codec settings were missed between the samples. Until its digest, a title relied on the store to show an edit. Patching that had taken proofs by fingerprint, a memory of each block that a node had used, testimony between nodes, successors of a source, and a cut on every claim in the ledger. A title could still mix two edits of a film.

wick read those bytes anyway, only later. So the question was whether an import could read them first without making users wait.

## The rule
A title plays only after one pass has hashed every block and scanned every packet. A block is used only if it matches its hash. No work is ever done without a digest, so a touch of a file needs no handling at all, and nothing in the scheduler or the ledger has to know of cuts.

## One download
| design | downloads | kept |
|---|---|---|
| Digest, then scan, then decode the audio (commit 1ed3f57) | 3 | no |
| The scan reads through the hashing (commit dc10354) | 2 | no |
| The audio is decoded beside the scan, through a shared window (commit fa3eea9) | 1 | yes |

These are single runs of a 90-minute film of 5 GB, on a machine of 32 cores that other work kept at a load of 35 to 95. The first was the most disturbed, so it overstates the gain.

| step | scan and audio | glimpses | sample encodes | first segment |
|---|---|---|---|---|
| the audio in a second pass | 25.7 s | 3.6 s | 4.5 s | 35.2 s |
| the audio beside the scan | 8.6 s | 4.6 s | 5.0 s | 19.4 s |
| four threads for glimpses and samples | 6.2 s | 1.7 s | 4.0 s | 12.8 s |

To find the cues of Matroska's subtitles still takes a second reading. In reads of 128 KiB, one at a time, that added 10 s. It now reads ahead and runs beside the sample encodes, which adds about 1.5 s. 5.1 AC-3 takes 13 s to decode on its one thread. To cut that would need decoders that start in mid-stream, which hear damage differently, and was not tried.

The audio could also have been tapped from the scan's own packets. But the scan's demuxer has probed its streams and a segment's has not, and the two can then choose other decoders: MP4 calls MP2 MP3. An import must hear what a segment will. So each follower has a demuxer of its own, opened as a segment's is. If the scan then finds that PIDs or headers change, the audio is heard again.

Wrong guesses:
- I expected the pipe to the encoder to be the limit. With the window reading ahead, one thread of AAC decoding is: 5.8 s of a 7.1 s pass in a profile, against 3.1 s for the scan.
- The pass first remembered for every range how long a run had led up to it. After the scan, every sample encode then looked like a long run, and read 48 MiB ahead.
- A follower that waited for the scan while it was still being opened, on the scan's own thread, would have hung on a 20 MB file with its index at the end. It now keeps pace only once it is open.

## Titles of earlier releases that have no digest
Nothing shows that their file is the one from which their saved segments were made. To encode all saved segments again kept viewers waiting for minutes, which was a known issue. To take the store's word was another. Now the file is read whole, and must reproduce 16 saved segments before any block is used. The rest are compared afterwards, and a difference takes the digest back. That left [a gap](bugs/sources/an-edit-beyond-the-sample.md), so all are compared first again.

At first that audit ran only if the store showed a change, and it lived in one node's memory. So a hidden edit outside the sample was never found, and a restart dropped an audit. Now every such title owes one, in the ledger, until it has passed. It costs one encode of the cheapest saved rung of each saved segment, once.

What is left has no whole fix. The only evidence of the old file is the hash of each saved segment, so only encoding all of them can rule an edit out, and a viewer can't wait for that. Segments that are made before the audit ends may be of the edited file.

## What a bad row means
"One bad row refuses the whole import" and "each title plays when it is done" can't both hold for a fault that only the reading finds.

| option | why not |
|---|---|
| Hold every title until the last is read, unless bad rows are skipped | The default would keep a library's most popular film waiting for hours. |
| Take the titles back | That is a deletion, of films that viewers may be watching. |
| Import the good rows, and only exit with an error | A mistaken catalogue could then replace or redate known titles, which 0.4 refused. |

So all that needs no reading is checked first, new titles go in one by one, and changes to known titles go in last, as one. A late refusal leaves only additions behind, and names them.

## Which title is read next
Each node used to get four times the calls that it could work on, and took them as they came. The most popular title could then wait behind three rounds of others. Now the import keeps a queue for each node, and gives it only what it works on at once. To tell the import of each request for an unknown title would let a flood of them multiply. So nodes only remember the last 256 such ids, and the import asks twice a second, with its question about progress.
