# A redirect lost the password

- **Found by:** An independent test of the connectors and the manual, by a model.
- **How it showed:** A source with a password, whose server redirected to itself by a whole URL, gave viewers 503.
- **Cause:** Go takes the password from each request's own URL.
- **Fix:** A redirect to the same scheme, host and port inherits it. No other redirect is followed.
- **Test:** `TestARedirectToTheSameServerKeepsThePassword`.
- **Cost:** None.
