# Which known issues are limits, and not bugs

Eleven known issues came with an argument that no system could do better. Each argument names two pasts that leave the same bytes and need different answers. Such an argument is easy to abuse, so a model that had written none of them tried to refute each against the code and its test. It asked three things: are the two pasts really the same, is the test's scene the one that the argument covers, and can a default make the case rarer?

None fell whole. One did not cover its own test, one described a wider case than exists, and one hid a false message. What stands is now [five assumptions](../docs/design/guarantees.md#what-wick-assumes). Their tests call `known.Limit`, so they still fail if the case changes or goes.

## The attempts
Two were run. The others were weighed by reading.

| case | attempt | result |
|---|---|---|
| Wiped founders are founded again. | The argument is about a file from before the founding, but the test copies it afterwards. So something could tell. | **Narrowed,** [below](#a-file-founds-unasked-for-a-day). |
| Removed nodes confirm an old folder. | Start a removed node beside a rolled-back one, with three nodes and with five. I expected the old title to play, since nothing obeys the note in a removed folder. | **Narrower than was said.** The old node answered 503 throughout, and the node that was removed first exited at once. `TestANodeThatSawItsRemovalMakesNoMajorityWithAnOldFolder` keeps that. It takes nodes that were down. |
| | Write removals into the cluster file, so that the old node shuns them. | It helps only if that machine gets a new file, and not if the removed nodes are a majority alone. Not built. |
| Founders run on old folders and an old file. | Wait for an operator if the folders have lain for long. | A snapshot can be a minute old, and a power cut can last a week. The clock would stop the wrong cluster. |
| A given-up node is emptied. | Keep the cluster closed until that node has been read. | A machine that has burnt down then keeps it closed for good, unless the operator says so, and `--without` is that word. The status already names the unread node. |
| A revision outlives its backups, on disks of version 6. | Air the backup's revision, or derive the lost one from it. | The first undoes a deletion. The second guesses between a removed track and a new master. |
| Two old revisions have one number. | Give the backup's another number. | Its URLs have served the other film since, so they can't come back. What is left is what an import of that file gives. |
| A segment is saved again after a recovery. | Let the backup's hash win. | Both sets of bytes have been served as immutable, so either choice breaks a cache. The cluster is closed until the restore, so this also takes an operator who opens it early, and a wrong encode. |
| A deletion misses a snapshot. | Encrypt each title's copies, and erase the key, or shares of it that several nodes hold. | Snapshots are usually taken of every node, and then have the key too. But "The last copy is gone." was false, and **now says "from the cluster"**, with a word on snapshots. It begins as before, for scripts that look for it. |
| A removed machine keeps secrets. | Rotate them at the removal. | A forced removal rotates the signing keys already. A new content key would not take back a film that the machine can decrypt, and the passwords are other systems'. |
| A decoder errs beyond the self-test. | Put a hash of the loaded libraries into the build's name. | Every security update would then strand every title, and bad memory changes no hash. |
| A worker lies between its samples. | Have members choose the samples, or have two workers agree. | The first finds a steady liar, but not one false segment. The second halves the workers, and two can collude. |

## A file founds unasked for a day
| option | misses | costs |
|---|---|---|
| `wick found` marks the file. | Every copy from before, which is when operators put the file away. | It needs a file that can be written, which a Kubernetes Secret is not. It refuses a trial that is wiped and founded again. |
| **`wick init` dates the file.** Chosen. | The first day, and the files of earlier releases. | Whoever founds later adds `--old-file`. |

The date is in every copy. The refusal also meets an operator who has lost every folder and reaches for `wick found`, which would open the cluster before its backup's takedowns are in. It names `wick recover`.

A file with no date founds as before, since its modification time says only when it was copied. The chart gives the flag, since `found=true` already says the same, and only an install obeys it.

## One that was no bug
A plain tunnel needs no signature. Whoever can start it on a node's machine can fetch the film there too.

## Four that are bugs again
Each had been written into the guarantees, or into a test, as how wick ought to behave. None follows from the five assumptions, and the last release had promised more or called it a bug. They are [known issues](../docs/known-issues.md) again.

| case | the argument | why it does not make a limit |
|---|---|---|
| A request may be a seek or playing on. | [Two pasts give the same request](who-is-watching.md#what-no-system-can-tell). It was a sixth assumption. | It was never put to this trial. |
| Both copies share a host for a while. | P1 asks only for two nodes, and the loss of that host costs an encode. | The release promised two hosts while two are live. |
| A node that `wick recover --ignore` names keeps its takedowns to itself. | The operator has said that it may be in other hands. | A record of the decision survives, and can reach the cluster. |
| A panic of the queue costs an election. | No input is known to cause one. The queue may be half changed, and the next coordinator builds a sound one. | The same input would fell each coordinator in turn. |
