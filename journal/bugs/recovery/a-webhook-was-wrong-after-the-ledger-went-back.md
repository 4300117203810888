# A webhook kept the wrong state after the ledger went back

- **Found by:** an independent test of webhooks, by a model.
- **How it showed:** After a restore, events had the ids of old ones, so the receiver dropped them. After the ledgers went back to snapshots, no event came at all.
- **Cause:** An id held a count of the title's events, which began again. And what a receiver was told is in the ledger, so it went back with the titles.
- **Fix:** The count is now a random number. Each node also keeps the end of the ledger's trail beside its segments. If the ledger lacks that at the next start, every title is told again.
- **Test:** `TestALedgerThatWentBackTellsEveryTitleAgainUnderANewID`.
- **Cost:** With a webhook, each node syncs a small file up to four times a second while decisions or events are recorded. Snapshots of whole folders leave no evidence, and a title that no ledger has gets no event.
