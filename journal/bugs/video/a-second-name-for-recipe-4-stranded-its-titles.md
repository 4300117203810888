# A new name for recipe 4's build stranded its titles

- **Found by:** an independent test of upgrades, by a model.
- **How it showed:** Titles that commit 5d01528 had imported got 500 on every unsaved or lost segment after an upgrade: no node had their encoder.
- **Cause:** [The decoders' samples](a-builds-name-does-not-prove-its-bytes.md) were added to the name of recipe 4's build, on the guess that nobody ran that recipe yet. The golden file was rewritten with the new name, so no test objected.
- **Fix:** An encoder offers both names. The bytes are the same under each: every digest of the golden file is unchanged.
- **Test:** `TestReleasedTitlesKeepTheirBytes`.
- **Cost:** The older name does not cover the decoders that may round differently.
