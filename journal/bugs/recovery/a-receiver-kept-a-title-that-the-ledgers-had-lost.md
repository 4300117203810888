# A receiver kept a title that the ledgers had lost

- **Found by:** a review of an earlier fix, by a model.
- **How it showed:** After the ledgers went back to before an import, a webhook's last word was still `title.ready`. After whole folders were put back, it heard nothing.
- **Cause:** Events come from the ledger, which no longer had the id. And a whole folder's note agreed with its ledger.
- **Fix:** Each node lists the ids beside its segments, and reports those that the ledger lacks at its start. They are sent as withdrawn, with the reason `lost`, since `title.gone` would have a CMS drop a title that an import brings back. A node also notes a file's change time, which no copy keeps, and has every title told again if that differs.
- **Test:** `TestATitleThatTheLedgersLostIsToldAsWithdrawn`, `TestAFolderThatWasPutBackFromACopyTellsEveryTitleAgain`.
- **Cost:** With a webhook, every node walks the catalogue at its start, and keeps a hash of each id. Copying a node's folder to a new disk, or changing its owner, repeats every title's event.
