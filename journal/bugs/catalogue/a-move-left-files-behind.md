# A move left files behind

- **Found by:** independent tests of the catalogue and of media, by a model.
- **How it showed:** An import succeeded, and tracks then gave 500: a dub that was renamed with its film or moved to `Dubs/`, a late sidecar that the new place lacked, and a kept rung or an added track when the move also made a revision.
- **Cause:** Files were followed only into another folder, only for the newest revision, and only if no revision was made. Only the first recipe's sidecars were checked.
- **Fix:** Every file of every living revision is looked for, by digest and then by its path from the master, and the moves are committed with any new revision. A move that a later decision overtakes is named.
- **Test:** `TestAFileKeepsItsIdentityThroughRandomChanges`, `TestAMoveThatLeavesATrackBehindIsRefused`, `TestTheLiveRevisionStaysWithItsSubtitles`, `TestATrackThatIsAddedDuringAnImportOvertakesOnlyAMove`.
- **Cost:** A move also reads the moved files of old revisions. From cluster version 7, a relocation may name any record of the title.
