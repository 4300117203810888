# What the rules of staging, tracks and files left in place

## The problem
The designs for [what is on air](what-is-on-air.md), [tracks' names](track-names.md) and [a file's identity](one-identity-for-a-file.md) each expected to make some code needless. Five of those pieces are still there. We read each one's callers, to see whether it could go with no change of behaviour. None can.

| piece | who needs it | what its deletion would take |
|---|---|---|
| `Title.IsRetired` | The choice of a track's revision, the list of broken sources, the list of suspect tracks, and the count of a profile's users. | Nothing is gained. They ask whether a new viewer will ever get a revision, which is true of the live one and of the staged one. Each would repeat the condition. |
| `revise.Again` | A discard, and a change of profile under a staged title. | The ledger ranks a title by its newest revision, and keeps its name there. So going back to the live one means listing its tracks again. To drop that changes how commands apply. |
| `Title.OfTrack` | The ledger's lookup by a track's name, and the origin. | Every reader of a plan would have to take a revision and a track. It now keeps the whole revision behind it (`Plan.Whole`), which is what the bugs called for. |
| `movedFiles` | `wick catalog track add`, for a file that has moved. | That command does not go through the importer, whose search for moves starts from a master's row. |
| `Decisions.Held` | The check of a place, and the merge of titles that cluster version 6 staged. | It is stored in each listing, and a listing with an unknown field is refused. Version 6 decided a hold apart from the media, so only this index orders those. |
