# A link that was swapped in after the import was followed

- **Found by:** a review, by a model.
- **How it showed:** A token for titles imported a file from below its prefix. The file was then replaced by a link that led out. Nodes read through it, and the title's health told the token the size of the file outside.
- **Cause:** The prefixes travelled with the import's context, and so ended with it.
- **Fix:** The source's record keeps them, and every store that is made from the record obeys them: for blocks, sidecars, digests and redirects. They stay for as long as the source keeps its place, so the admin's nightly import does not lift them. To confine every source below a node's `--source-prefix` was rejected, since the admin's own libraries have links that lead out.
- **Test:** `TestLinkThatIsSwappedInAfterTheImportIsNotFollowed`, `TestRedirectThatBeginsAfterTheImportIsNotFollowedOut`.
- **Cost:** A field of the ledger, in version 4, and a path is resolved for each block of such a title. An earlier release did not record who imported a title, so its titles are confined only once their token imports them again.
