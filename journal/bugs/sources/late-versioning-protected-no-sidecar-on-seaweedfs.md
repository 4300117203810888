# Late versioning protected no sidecar on SeaweedFS

- **Found by:** an independent test of connectors, by a model.
- **How it showed:** Versioning was turned on after the import, and a sidecar was overwritten. Its segments got 500, though the bucket had the old text.
- **Cause:** SeaweedFS lists the version from before versioning as the latest, beside the new one, and such versions were passed over.
- **Fix:** Every version is tried. A track knows its file by its cues, so the listing's word was never needed.
- **Test:** `TestASidecarsEarlierVersionMayBeListedAsTheLatest`.
- **Cost:** One more read of a sidecar that has changed.
