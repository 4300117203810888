# One identity for a file

## The problem
A folder's import made an id from each path, and knew a file only by that. Independent tests, by models, put withdrawn, deleted, embargoed, protected and staged films on air by renaming a folder. Within a title, three pieces of code each had their own idea of "the same file", and eight further cases showed tracks that were lost, doubled or exchanged.

## The rule
A file is known by its content and by its place. A listed file that some title has or had makes no title. An import finds every file of every living revision, and commits those moves with any new revision.

## Options
None of these was timed. They were weighed by reading the code, and by the tests.

| question | chosen | not chosen, and why |
|---|---|---|
| Where is the index? | In a node's memory, built at first use and kept up by the log of changed titles. | In the ledger: every import, move, merge and old snapshot would have to keep it right. A walk for each import: an import commits every second for hours, and must see titles that come meanwhile. |
| What is kept of a deleted file? | Three hashes, in a set that only grows, so merges need no order. | A field of the tombstone, which is a frozen array. The location itself, which may hold a secret. |
| What of a copy of an unrestricted film? | It is passed over too. | A second title, which a later withdrawal would miss. |
| And copies that arrive in one import? | Each gets a title, and the status names them once one is restricted. | Keeping the first that is read makes ids depend on timing, and each copy may have its own subtitles. |
| How is a listed row told from an operator's? | Its id is the one that its path gives, and it has a name. | A marking column, which the scans that operators have saved would lack. |
| Is finding a lost master a decision? | No. It is a command of its own, guarded by the old record. | As a decision, it would lose to another row of the same import, such as that of the title's other master. |
| When is content compared? | After the probe. | Samples first would spare reading a copy, but need a new call between nodes, and prove only that files differ. |

## Wrong guesses
- Old revisions were first left at the old place whenever the new one lacked their subtitles. The random test showed that one corrected sidecar then cost them their video, once the old folder was erased. Now only a revision that stays live is left there.
- A row's own title first excused it from any deleted title's claim if it had the same *place*. A deleted film that was renamed over another title's file then aired by `--replace`. Only the same content excuses it.
- Only deleted titles kept hashes at first. After a recovery with no backup, a withdrawal under a CMS's id then knew no file, and the folder aired the film. Any restriction now notes them.
- The status first named the twin of a deleted title too, and any title that was less restricted than its twin. Deleting or withdrawing a double then made its original one, for good.
- "By digest, and then by path" is wrong for labels. Two dubs that are swapped back must take their folders' languages, so an unchanged file needs both.

## What remains
- A film that is both renamed and changed, if only in a tag, is a new file.
- A title that was deleted before cluster version 7 has no hashes. It is known only by its id. Its tombstone has its tracks' names, which are hashes of the source, and matching those was built. It was taken out, since a name also covers the recipe, and a probe makes only the newest.
- The status can't name an earlier double of a deleted title, which looks just like a film whose spare title was deleted.
