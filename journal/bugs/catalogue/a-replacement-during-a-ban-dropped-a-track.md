# A replacement during a ban dropped a track

- **Found by:** an independent test of subtitles, by a model.
- **How it showed:** A bucket answered 403 for one sidecar during `import --replace`. The new revision lacked that language.
- **Cause:** A probe leaves out a file that it may not read, and the import took that for a removal. Dubs and folders went the same way.
- **Fix:** A row fails if its probe was refused anything, and the title would lose a sidecar or a dub.
- **Test:** `TestABanCostsAReplacedTitleNoTrack`.
- **Cost:** While a file near the master stays forbidden, no other can be dropped by `--replace`.
