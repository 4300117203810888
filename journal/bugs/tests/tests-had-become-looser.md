# Tests had become looser

**Found by** an independent review of the tests' history, by a model.

**How it showed.** 115 tests of release 0.4 were gone by name, and nobody knew which had a replacement. Others had kept their names and lost a limit.

**Method.** A script listed the tests of both trees, and found the commit that removed each and today's most similar body. Each old body was then read, most beside their successors. For some whose code was rewritten, the successor was chosen by its name alone.

| what became of it | tests |
|---|---|
| renamed, or replaced as strictly | 70 |
| about code that no longer exists | 30 |
| lost, written again, and passes | 5 |
| lost, written again, and fails | 6 |
| weaker, and left so | 4 |

The last four concern the files in a release's archive, how often a changed source is read, how soon the status drops its advice, and a late rotation of the keys that has no place.

**Cause.** A redesign deleted a mechanism's tests with it, though some of them stated what a user gets. And a shared helper became patient: once `rig.Get` asked again after "still being encoded", the upgrade tests passed a refused start, with no change of their own.

**Fix.**
- The upgrade tests again allow no refusal of a small title.
- `TestArchive` asks for each recall once. Its cases that recall passed 30 runs of 30, with six processes and a compiler on four cores, so the second try hid nothing that shows today.
- `TestAListingAirsNoRestrictedFilm` says which listings are refused without `--skip-bad`.
- The random merges delete old revisions as often as before they gained other steps.
- Each of the checkers' twelve newest rules was switched off in turn. No test noticed one, the load generator's rule against an unsaved start. `TestOnlyAnUnsavedStartIsAFault` does.

**Tests.** The restored checks show five open bugs, which are now known issues. No fix of these was tried.

| test | what was lost |
|---|---|
| `TestASecondFoundingEndsWhenALaterMemberCalls` | The rule that stopped a second founding went when founding became a command. |
| `TestALateChangeOfADateBeatsNoImportThatBeganAfterIt` | A value no longer records where its change was asked for. |
| `TestABareCreationOfATokenThatIsHeldUpUndoesNoRevocation` | A change with no place is worked out again, however late it is. |
| `TestAWarmStartAfterAPowerCutIsAnsweredInASecond` | A node waits for its read lease. It refuses a warm start in time only after a restart in place. |
| `TestAWaitForRoomCountsDuringAnUpgradeToo` | The wait moved from the node's memory to the ticket, which has it only from cluster version 8. |

**Cost.** A machine that takes over 2.5 s for a small segment fails the upgrade tests.

## A second review
A model that had written none of these checks read each one's history again.

| check | what had been lost | now |
|---|---|---|
| `TestOneMoreMachineIsEnoughForAFullCluster` | It started 20 at once, and let any be refused. | It starts six, which fit, and allows no refusal. |
| A withdrawal beside a node that half works | It waited 2 s more after the command, and never asked the ailing node. | It asks all five as the command returns. |
| Takedowns in the checker | An expiry, and the benchmark's deletion, were allowed 2 s, and a node that was cut off any time. | Both are stated as taken down. `test/chaos` needs no such statement, since it asks every node itself. |
| The witness, on two outages | Its excuse repeated, so a majority that came and went excused any wait. | It ends at the promised 30 s. To allow only two outages would ask of the third what no node can do. |
| The viewer at the slow node of a bare majority | Its scene changed from a silent node to one that sees the missing node stopped. No test had the silent node's viewer outlast a stall. | `TestAViewerAtASilentNodeOfABareMajorityOutwaitsItsStall`. That this viewer waits at all is a known issue. |
| The defaults of flags | The test covered one table of the manual's three. | It finds every such table. All were right. |
| ProRes's lite rung | Nothing. `TestTheLiteRungOpensWithTheTitlesFirstPicture` has its 102 pictures, and differs only in the first, which was a bug. | |

Each allowance of the merge's oracle was taken away in turn:

| allowance | without it | now |
|---|---|---|
| A title may have no name, though one was decided. | 1,500 histories pass, so I removed it. One of about 5,000 more failed, in which a deletion had taken the name along. | Only a title that was once deleted may. |
| Any film may play if no decision has one on air. | 1,500 pass. | The title must be withdrawn or named by the status. |
| The status may name any title as disputed. | 42 of 100 fail, if only the present decisions count: a dispute lasts until an operator ends it. | It may only if two decisions about the title had no order, or a deletion stands. |
| Another cluster may keep off air a film that once aired. | 6 of 100 fail. | Kept. It errs on the safe side. |
| A deletion forgets the title's choices. | [Three of 90,000 failed](the-oracle-remembered-what-a-deletion-forgets.md). | Kept. The status must then name the title. |
