# A mix that was left out stood for a wanted dub

- **Found by:** a test of the check for lost tracks, by a model.
- **How it showed:** A corrected master had a bad German mix, and got `--leave` for it. The good German dub went too, and the import named nothing.
- **Cause:** To spare a second question, the check counted each track that was left out as if the revision had it. It then stood for any old track of its language.
- **Fix:** That shortcut is gone. To limit it to the same file would still lose a master's good mix when its bad one is left.
- **Test:** `TestLeavingAMixOfANewMasterDropsNoDubOfItsLanguage`.
- **Cost:** To leave out the successor of a listed track takes a second `--leave`, for the old track.
