# Judging a source by how long it fails, and for whom

## The problem
A list of errors said which faults of a source last. Each test of connectors found another that was on the wrong side of it. Three seconds of a bad certificate, a disabled KMS key or a notice gave viewers 500 for 30 s. An expired URL, once moved to the passing side, was never reported at all. And no error says whether the source is at fault or only the node.

## What was built
- **The library** calls a title's failed read lasting only if it got other bytes, or a bucket or server said that the file is gone (`source/proven.go`). The lists remain for imports, which should refuse at once.
- **The node** that failed tries again every 5 s, and asks up to three other members (`source/renew/failing.go`). A try begins with a few reads from the store, so that no cache vouches for it. If another member succeeds, the node names itself in its reports. If all still fail after a minute, the ledger records the title as broken.
- **The API, the status and webhooks** all take "broken" from that record.

## Options
| option | result |
|---|---|
| Time the failures in the coordinator's queue. | Not built. It sees only what viewers go on asking for, and forgets it at each election. |
| Let a missing file pass for a minute, like any other failure. | Rejected at first, and [taken later](#a-missing-file) for paths. Earlier releases gave 500 and `title.broken` at once for a deleted file, and programs may rely on that. |
| Call a title broken once two members fail. | Rejected. Two members of five may lack a mount while the title plays well. |
| Give 500 once a failure has lasted. | Rejected. A store that is down for two minutes is not gone, and the queue would keep the 500 for 30 s after its return. |
| Record the folder's device and inode at the import. | Rejected. They differ from node to node, and from mount to mount. |

## Wrong guesses
The first design marked a member as unfit for a title when another could read it. After an outage of the whole store, that would have kept the title from sound members for ten minutes. A failed read is now only handed on.

The folder's times were expected to tell every deletion from a dropped share. They can't where a mount point was changed after the machine's boot and after the film, at a node that never read the film. Such a node sees just what it would after a deletion: a folder that is old enough, has changed since, and lacks the file. Only a minute's doubt about every deleted file closes it.

## A missing file
So the guess is gone, with its five clocks: the folder's birth and last change, the film's time, the node's last read, and the machine's boot. A master that is missing from its path may come back, like any other failure.

| | before | now |
|---|---|---|
| A share drops off a mount point that looks used. | 500 for 30 s, and `title.broken` | 503, and nothing else if it is back within a minute |
| A master is deleted. | 500, and `title.broken` at once | 503, and `title.broken` after a minute |
| An import names a missing file. | refused at once | the same |

The second row is the price. A late alarm for a deleted film costs less than a false one, with 500s that end players' sessions, for a whole share.

A file of subtitles could not simply follow the same rule: "gone" is what starts the search for a renamed one, and what lets an import see that a new place lacks it. It counts as gone only if its master can be read at that moment, which shows that the share is there. A folder of subtitles that is a mount of its own is not covered by that.
