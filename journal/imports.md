# Imports that are slow, large or not trusted

Figures are single runs on three nodes of one machine, which was shared and had up to eight times as much work as cores. Encoders were emulated, with `--burn 0.002`. "Before" is 5efda83.

## The later decision wins

An import can probe for hours, and then compared its rows with the ledger as that was at the end. So a `--replace` import took a title that had been deleted meanwhile for one that it should bring back. Its token was checked only at the start. The options were weighed on reading, and only the last was built.

| option | against |
|---|---|
| Refuse the import if any of its titles has changed | One withdrawal fails hours of probing, and a busy catalogue may never take an import. |
| Remember each row's state at the start, and merge three ways | To withdraw or delete again changes no state, and is a decision all the same. The merge also races with the commit. |
| **Keep the log index at which each value was decided** (552ad28) | An import needs one empty commit for an index of its own, and an edit writes one more key. |

The ledger drops the values of an older decision, so the outcome is that of the decisions in their own order. A command also names the setting that its token rests on, which leaves no moment between the check and the commit. The test that acts in that moment found that a new revision still carried the older name.

A row that changes nothing is not noted as a decision, since an unchanged catalogue would then write every title.

## An import costs what it changes

The ledger remembers which revisions its latest changes named, and readers ask for those (e36a48f). A watcher for each reader would have run inside apply, and needed its own queue and its own end. The list of encoder builds had a walk of its own, and is now counted by the planner.

| 400,000 titles, on 3 or 4 cores | before | after |
|---|---|---|
| the coordinator's CPU in the minute after one new title, above idle | 8.6 s | 0.1 s |
| the importing node's CPU for the same file again, with viewers | 12 to 15 s | 5 to 6 s |
| slowest cold start, with that import through all three nodes at once | 358 ms | 487 ms |
| slowest cold start during the first import | 4,589 ms | 402 ms |
| slowest cold start while every popularity changes | 7,209 ms, and 9 of 126 starts refused | 351 ms, and none |
| time of the first import | 11 s | 27 s |

I had expected the reading to make starts late, and first made that cheaper: rows are sorted, and looked up through cursors and past the cache of titles. But an unchanged import made no start late, even before. The late ones had all waited for a commit, behind one entry that took 4 to 7 s to apply.

| option | against |
|---|---|
| A quicker apply | It is now about 4 µs a new title, so 400,000 would still hold the log for 1.6 s. |
| Stage the rows in the ledger, seal them, and roll forward | It would stay all or nothing, but needs a new format, a collector of unsealed stages, and an answer for conflicts after the seal. Not built. |
| **Check every row, and then commit in steps** | An import of that size which is cut short has gone in in part, as one of over 60 MiB already could. |

The bound was first 50,000, to keep a whole catalogue of 40,000 titles in one entry, which takes about 0.2 s of CPU on each node. At the emulated fleet's peak, with 15 nodes on a machine, that entry cost an election, 338 refusals to viewers who were watching, and 9 new viewers. The bound is now the size of a step.

## Memory

Four imports of 500,000 titles at once took a node to 1,847 MiB, against a soft limit of 1,843. Now three are refused in under 2 s, and the node peaks at 606 MiB. Queueing them would have held their bodies or their connections for minutes. The refusal is a 429, because after a 503 a change may have been made, and `wick` would send the file again for 20 s.

The catalogue itself is the other half. The coordinator of 1,000,000 titles peaked at 858 MiB, so that is the limit.

## What a title token may read

A check of the name on the node that takes the request can't see a link on the node that probes, nor a redirect. Checking links there and then opening the file leaves a moment in which to swap one. So the prefixes travel with the probe, and `os.Root` opens the file. A confined probe has a path of its own, so that a node which would ignore the prefixes never takes it.

The first version passed every unit test and confined no link on a real cluster, because the encoder's runner gave the probe a fresh context. Later reads were at first only held to the content that was imported, which told a token the size of any file. The source's record now keeps the prefixes.

## A replaced title in ffmpeg

ffmpeg resolves a DASH manifest's URLs against the URL before the redirect, which is the first revision's folder. A later revision's manifest now names its own folder. I first gave that manifest a new name, so that no URL's text would change. The independent checker then took it for a short ladder's, as a CDN's rule for `manifest.mpd` would have. So for a while only the short manifests, which caches keep, had new names. But a later revision's `manifest.mpd` then changed its text at the upgrade, and no URL may. The redirect now leads to `based-manifest.mpd`, which says that it must not be cached.

## Gone from the archive

Deletion trusted the bucket's answer, the ledger's list of folders, and that no folder would fail. Now only an empty listing counts, each folder is tried alone, and what is left is written to the ledger with its reason (f9bb884). A bucket that keeps versions answers a delete with success, which is why the second listing is needed.

A mistyped bucket can't be told from a right one behind a wrong endpoint. So a folder is listed only once it has worked, and a missing bucket counts as empty only while the present one works.
