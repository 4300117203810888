# A failing location passed for lost objects

- **Found by:** an independent test of storage, by a model. The archive's new scrubber had caused it.
- **How it showed:** `--archive` moved to another location, and the earlier one answered 403. With no viewer, every evicted segment was encoded again, though all were sound.
- **Cause:** A read of several folders reported the first failure, which was the present folder's "missing". The scrubber took that for the answer of all.
- **Fix:** Any other failure outranks "missing" and "damaged".
- **Test:** `TestAnObjectIsLostOnlyIfEveryFolderSaysSo`.
- **Cost:** While any listed folder fails, an object that the others lack is encoded again only when it is asked for.
