# A node on an empty folder stopped a rotation for good

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** In the middle of `wick secret rotate`, a machine got its new file and lost its disk, or a new machine joined. Its node never got in. The command then refused to restart any other, for lack of a majority, so the old secret stayed valid.
- **Cause:** A node learns from its ledger that two authorities are trusted. Without one it trusts only its own file's, and so refused the nodes that could have given it the ledger.
- **Fix:** The command tells such a node which authorities the members that are up still run under. The node trusts those while that request lasts, which is until its ledger is current, and for 5 minutes at most. Only the operator's certificate under the node's own authority can ask, and nothing is stored. A run does this before it draws its secret, and while it waits for the files.
- **Test:** `TestARotationLetsInANodeThatStartsEmptyOnItsNewFile`, `TestOnlyTheOperatorLendsTrustAndOnlyForItsRequest`.
- **Cost:** One more route in the API. A node that runs on its new file, and is unready for another reason, holds the command up once, for `--timeout`.

## Rejected
| option | why |
|---|---|
| Put the outgoing authorities into each machine's new file. | The file stays after the rotation. Whenever its node started on an empty folder, a retired secret would get in, and could give it any ledger. |
| Restart the others though no node can be spared. | The cluster would lose its majority for that time. |

## What remains
While no command runs, the node waits, and `wick status` asks for the rotation to be run again. The node can't do without that. All that a member on its old file can show, a thief of that file can show after the rotation too. `TestANodeThatStartsEmptyInAnInterruptedRotationNeedsNoCommand` shows the wait.

`wick recover` lends no trust. In mid-rotation it needs every node to run on its new file, as the manual now says. `TestARecoveryInMidRotationReachesNodesOnTheirOldFiles` shows the refusal.

**Ended** when [only files came to say whom to trust](../../secret-rotation.md#the-third-design-only-files-say-whom-to-trust). The rest of this page is about the design before.
