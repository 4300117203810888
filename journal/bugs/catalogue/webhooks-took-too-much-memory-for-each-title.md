# Webhooks took too much memory for each title

- **Found by:** a run with 1,000,000 titles and eight webhooks, by a model.
- **How it showed:** The coordinator reached 4.1 GiB.
- **Cause:** Each courier kept a copy of what the ledger held of its events, and both had every title's whole id.
- **Fix:** Couriers read the ledger's. That alone left 79 bytes a title and hook in the test, where 67 fit. From cluster version 8, a record also has 21 bytes, whatever the id's length.
- **Test:** `TestTheHooksOfTheLargestCatalogueFitTheSmallestNode`, which scales up from 10,000 titles. The large run was not repeated.
- **Cost:** A new format, which a shard takes at its next change.
