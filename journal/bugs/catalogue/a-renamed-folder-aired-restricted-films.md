# A renamed folder put restricted films on air

- **Found by:** an independent test of the manual, by a model.
- **How it showed:** After a subfolder was renamed, `wick up --catalog` published four withdrawn, deleted, embargoed and protected films under new ids. So did an import of the folder above, or of a folder whose film had a CMS's id. A staged master beside the live one became a title at the next start.
- **Cause:** A listing looked for a file's title only under the ids that its path gives. Nothing looked a title up by its source, and a deletion forgot the source.
- **Fix:** A listed file that any title has or had, by place or by content, is passed over, or moves a title that has lost it. The ledger keeps hashes of the files of deleted and restricted titles, which outlast its loss. `wick status` names the doubles that exist already. See [the decision](../../one-identity-for-a-file.md).
- **Test:** `TestAFileKeepsItsIdentityThroughRandomChanges`, `TestAListingAirsNoRestrictedFilm`, `TestARenamedFolderMovesItsTitlesAndAirsNoOthers`, `TestARestrictedFilmIsKnownAfterTheLedgerWasLost`, `TestTheStatusNamesDoublesOfARestrictedTitle`.
- **Cost:** A later copy of a film is no new title, and is read again after each restart. A node keeps an index of sources in memory. The hashes are new in cluster version 7.
