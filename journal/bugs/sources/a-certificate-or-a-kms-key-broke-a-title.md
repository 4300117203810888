# A certificate or a KMS key broke a title

- **Found by:** An independent test of the connectors and the manual, by a model.
- **How it showed:** Three seconds of an expired certificate, or of a disabled KMS key, gave viewers 500 for 30 s.
- **Cause:** Both counted as lasting faults of the file, though they say nothing of it.
- **Fix:** Once a store has served the file, both may pass, as a ban may. An import still refuses at once.
- **Test:** `TestAnExpiredCertificateBreaksNoTitle`, `TestADisabledKMSKeyBreaksNoTitle`.
- **Cost:** If such a fault lasts, viewers get 503 and no webhook tells of it, as with a ban.
