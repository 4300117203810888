# A short ban of a sidecar broke its title

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** A 403 for 3 s gave viewers 500 for 30 s, and sent `title.broken`.
- **Cause:** Only a master's reads counted a ban as passing.
- **Fix:** So do those of a title's sidecars.
- **Test:** `TestABanOfATitlesSidecarMayPass`.
- **Cost:** Such a read tries for a second before it fails.
