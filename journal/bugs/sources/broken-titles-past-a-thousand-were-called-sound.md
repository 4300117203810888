# Broken titles past a thousand were called sound

- **Found by:** a review, by a model.
- **How it showed:** Of 1,030 titles whose files were gone, 30 were neither listed nor logged.
- **Cause:** The ledger kept 1,000 faults.
- **Fix:** It keeps all. They are written many at once, and the watch over them rests in proportion to its work.
- **Test:** `TestEveryBrokenTitleIsListed`.
- **Cost:** Up to 600 bytes of each node's memory for a broken title.
