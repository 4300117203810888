# A misspelt dry run imported

- **Found by:** an independent test of the API, by a model.
- **How it showed:** `POST /api/v1/catalog?dry_run`, and `?dry-run=true`, imported for real and answered 200.
- **Cause:** A switch with no value counted as false, and one in another spelling was not seen.
- **Fix:** An import refuses a query that is malformed, or has a parameter that is unknown, repeated or an empty switch.
- **Wrong guess:** The first fix looked only for other spellings of each name. A test of it got through with `dry=true` and `dry_run=true;replace=true`.
- **Test:** `TestADryRunThatIsMisspeltImportsNothing`.
- **Cost:** A script that sends `replace=`, or a parameter of its own, gets 400 too.
