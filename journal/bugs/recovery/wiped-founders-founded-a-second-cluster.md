# Wiped founders founded a second cluster

- **Found by:** two independent tests, of the operator's tools and of clients' records, each by a model.
- **How it showed:** A cluster grew, and its first machines lost their disks. They founded a new cluster beside the live members, denied saved segments, and served other media under the same URLs.
- **Cause:** A founding needed only the nodes of the founder's own cluster file, which no join updates. It took a fraction of a second, less than the real leader's next dial. Members without a majority send only requests for votes, which an empty node passed over.
- **Fix:** An empty node listens for 3 s before it agrees to a founding, any call from a cluster stops it, and it asks a candidate for its members. If a second cluster forms all the same, its nodes stop for good when a later member calls.
- **Test:** `TestWipedFoundersFoundNothingBesideMembersThatTheirFileLacks`, `TestWipedFoundersWaitForLaterMembersThatNoFileNames`.
- **Cost:** A cluster from `wick init` forms 3 s later. One whose secret `wick up` has just drawn does not wait.
- **What can't be told apart:** If every founder is wiped, their file names no later member, and all later members are silent, the founders have exactly the disks, files and messages of a first start. Only a founding by command would stop them, and a StatefulSet has nobody to give it.
- **Later:** [Only a command founds](../../only-a-command-founds.md) now, and the operator names the members.
