# One byte that was not UTF-8 dropped whole messages

- **Found by:** a review of the code, by a model, which then showed it on real processes.
- **How it showed:** Films in a folder with a Latin-1 name never played, and other titles' starts were refused. So it was with such a byte in an `ETag` or a store's error. A sidecar with a Latin-1 name failed the import of its whole folder.
- **Cause:** Each package chose its own CBOR options. The ledger let any bytes into a string, and the messages of dispatch, the calls between nodes, the encoder's pipe and the recipes refused them, with all that travelled beside them.
- **Fix:** `internal/codec` has the only decoder, which reads whatever could be written. The linter forbids the library's own.
- **Test:** `TestNoUsersBytesMakeAMessageUnreadable`, `TestAMessageMayListAnyNumberOfItems`, `TestARecipeKeepsASidecarsNameInAnyEncoding`.
- **Cost:** None. A node of 0.3 still drops such messages until it is upgraded.
