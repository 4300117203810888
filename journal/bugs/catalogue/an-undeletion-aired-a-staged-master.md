# An undeletion aired a staged master

- **Found by:** [a trial of restricted films from the manual](../../trying-to-air-a-restricted-film.md#a-third-trial), by a model.
- **How it showed:** A title that was only ever staged was deleted, and imported with `--undelete`. It played. So did the staged master of a title that also had a live one.
- **Cause:** A deletion lifts the hold, and left no note of it.
- **Fix:** The ledger notes the hold among the title's files, as it does dates, so the note travels with disks and backups. The row is refused until it has `--stage`.
- **Not chosen:** To note which masters were staged. A staged revision may differ only by a dub, so the live master would air that too. To stage the title unasked would exit with 0 and leave it dark.
- **Test:** `TestAnUndeletionAirsNoStagedMaster`.
- **Cost:** Two more fields in a note of cluster version 10. Notes only grow, so such a title needs `--stage` at each later undeletion too.
- **Earlier deletions:** Those left no note, but their ledger knows that the title was once staged. Such a title needs `--stage` even if it had been promoted. A backup does not carry that fact, so after a restore nothing asks.
