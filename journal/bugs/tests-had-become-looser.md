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
