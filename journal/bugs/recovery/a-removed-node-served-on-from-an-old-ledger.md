# A removed node served on from an old ledger

- **Found by:** a review of the fixes to consensus, by a model.
- **How it showed:** A node that was removed behind a cut heard of that when the cut ended, and served for another second or two, without the takedowns that it had missed.
- **Cause:** It gave the notice that spares the viewers of a node which stops. With consensus stopped it knew of no leader, and so passed for a node that is cut off.
- **Fix:** A removal is announced in the ledger first. A node whose own ledger lacks that has been left out, and stops without notice.
- **Wrong guess:** that its lag would do. Heartbeats that the cut had held up arrived first, and made it look current.
- **Test:** `TestANodeThatWasRemovedBehindACutStopsAtOnce`.
- **Cost:** Its replies that are under way are cut short. It was unready already.
