# The reason of a broken title named no file

- **Found by:** an independent test of the fixes to sources, by a model.
- **How it showed:** `wick status` said only "no such file or directory" of a title with several files.
- **Cause:** The encoder's task added the name, but a failure that is tried again asks the store directly.
- **Fix:** Every reason and notice passes through `source.Name`.
- **Test:** `TestTheReasonOfAFaultNamesItsFileOnce`.
