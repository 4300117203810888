# A late edit, rotation of the keys or creation of a token undid a later decision

**Found by** an independent test of the core under cuts, by a model. In each case a machine left the network while it passed a change on, the client gave up and decided otherwise, and the machine came back.

| how it showed | cause | fix | test |
|---|---|---|---|
| An import that ended a title's licence answered "unchanged", and the title played on. | An older edit landed while the import ran. It was noted as decided there, so the import yielded. | A title also keeps where each value was asked for, and an import goes by that. | `TestALateEditBeatsNoImportThatBeganAfterIt`, `TestAnEditThatWasHeldUpStandsBetweenTheImportsBeforeAndAfterIt` |
| A rotation with no grace ended a later one's grace, and every viewer got 403. | It rested on no setting of the keys. | Each decision about a credential writes a stamp, on condition of the stamp that it read. | `TestALateRotationOfTheKeysEndsNoLaterGrace` |
| A revoked token's name was taken again, by a token that nobody had. | "There is no such token" held again after the revocation. | The same stamp. | `TestALateCreationOfATokenUndoesNoRevocation` |

**Cost.** A few bytes for each edited title, in version 4. One small setting for the keys, and one for each name that a token ever had. Of two rotations at once, one is made again.

**What lost.** A condition on the settings that a rotation writes was tried, and failed, since each rotation writes a new one. Noting an edit only where it was asked for was thought through: a backup from just before it landed would then seem to know of it, and a restore could lift a withdrawal.

**What it assumes.** A node of 0.3 writes no stamp, so its changes are [not covered](a-cut-delivered-an-old-change.md) until it is upgraded.
