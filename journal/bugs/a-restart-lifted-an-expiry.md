# A restart lifted an expiry

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** A title was ended early through the API, and another put off. Both played again after a restart of `wick up --catalog`.
- **Cause:** Each start imported the file as a new decision.
- **Fix:** That import keeps a known title's dates wherever they are the stricter, and says how many it kept.
- **Test:** `TestAnImportAtAStartLiftsNoRestriction`.
- **Cost:** To let a title play for longer, use `wick catalog import`. A start still applies the file's stricter dates, so an extension belongs in the file too. The file's age was no way out, since any copy renews it.
