# Google's generations were not read

- **Found by:** an independent test of connectors, by a model.
- **How it showed:** In a mock of a Google bucket that keeps versions, an overwritten master broke its title, and overwritten subtitles gave 503.
- **Cause:** Sources knew only Amazon's version ids, and listed them through minio-go, which fails on Google's tags.
- **Fix:** A source's version may be a generation, and sidecars use the archive's listing.
- **Test:** `TestAnOverwrittenMasterPlaysOnFromItsGenerationAtGoogle`, `TestAnOverwrittenSidecarIsFoundAmongItsGenerationsAtGoogle`. Neither has run at Google.
- **Cost:** A title that was imported earlier has no generation on record until its import is repeated.
