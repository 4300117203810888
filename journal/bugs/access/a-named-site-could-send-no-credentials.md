# A named site could send no credentials

- **Found by:** an independent test of players, by a model.
- **How it showed:** A player that added `Authorization` or sent cookies was stopped by its browser.
- **Cause:** The preflight did not allow the header, and a browser refuses cookies under `Access-Control-Allow-Origin: *`.
- **Fix:** The header is allowed, and a site in `--allow-origin` is answered by name, with credentials.
- **Test:** `TestANamedSiteMaySendCredentials`.
- **Cost:** With `--allow-origin`, caches keep a copy for each origin.
