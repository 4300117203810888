# A misspelt dry run imported

- **Found by:** an independent test of the API, by a model.
- **How it showed:** `POST /api/v1/catalog?dry_run`, and `?dry-run=true`, imported for real and answered 200.
- **Cause:** A switch with no value counted as false, and one in another spelling was not seen.
- **Fix:** Both get 400, for every switch of an import.
- **Test:** `TestADryRunThatIsMisspeltImportsNothing`.
- **Cost:** A script that sends `replace=` with an empty value gets 400 too.
