# A late edit, rotation of the keys or creation of a token undid a later decision

**Found by** an independent test of the core under cuts, by a model. In each case a machine left the network while it passed a change on, the client gave up and decided otherwise, and the machine came back.

| how it showed | cause | fix | test |
|---|---|---|---|
| An import that ended a title's licence answered "unchanged", and the title played on. | An older edit landed while the import ran. It was noted as decided there, so the import yielded. | A title also keeps where each value was asked for, and an import goes by that. | `TestALateEditBeatsNoImportThatBeganAfterIt`, `TestAnEditThatWasHeldUpStandsBetweenTheImportsBeforeAndAfterIt` |
| A rotation with no grace ended a later one's grace, and every viewer got 403. | It rested on no setting of the keys. | Each decision about a credential writes a stamp, on condition of the stamp that it read. | `TestALateRotationOfTheKeysEndsNoLaterGrace` |
| A revoked token's name was taken again, by a token that nobody had. | "There is no such token" held again after the revocation. | The same stamp. | `TestALateCreationOfATokenUndoesNoRevocation` |

**Cost.** A few bytes for each edited title, in version 4. One small setting for the keys, and one for each name that a token ever had. Of two rotations at once, one is made again.

**What lost.** A condition on the settings that a rotation writes was tried, and failed, since each rotation writes a new one. Noting an edit only where it was asked for was thought through: a backup from just before it landed would then seem to know of it, and a restore could lift a withdrawal.

**The tester's scripts, again.** Keys and tokens held in 4 of 4 cuts each. An edit still beat the import in 2 of 15 cuts, where it had in 3 of 3. In the one that was looked into, those were just the requests that were sent after the cut began, so the node first read them when it ended. That is [the open bug](../catalogue/a-commands-late-request-undid-later-decisions.md) of a request that names no place. With places, no edit won in 18 cuts, of which 9 had such requests.

**What it assumes.** A node of 0.3 writes no stamp, so its changes are [not covered](../catalogue/a-cut-delivered-an-old-change.md) until it is upgraded.
