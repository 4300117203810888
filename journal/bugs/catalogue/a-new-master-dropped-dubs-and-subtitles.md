# A new master dropped every dub and subtitle file

- **Found by:** a week's use by the manual, by a model.
- **How it showed:** The manual's example imports `incoming/…-v2.mp4` with `--replace`. New viewers were left with one track of five, and the import exited with 0 and named none.
- **Cause:** A revision was whatever the probe found near its master. Nothing compared that with the tracks that the title had.
- **The same mistake:** A master with fewer mixes, or with no 5.1. A corrected sidecar that is not UTF-8. `English.srt`, once its folder has a second video. An added track, when the length of the film or of a stand-in changes. A change of profile after a file has gone.
- **Fix:** `revise/lost.go` pairs the finished list with the old one. A track with no successor refuses the row, until `--leave` names it. That replaced a narrower check for forbidden files.
- **The exception:** The released manual says to delete a sidecar and import with `--replace`. That still works, if the master has not moved and the store says that the file is gone. The import names the track.
- **What failed:** The first fix only refused. That stopped the manual's own example, and every script like it, for any title with a sidecar. So files that a corrected master leaves behind now go on as added tracks, if the film keeps its length and they are unchanged (`revise/leftbehind.go`). A master that only moves is still refused without them, since its old folder is about to be erased.
- **Tests:** `TestNoTrackLeavesATitleUnasked` draws moves, edits and deletions. `TestANewMasterLosesNoMixUnasked` has the pairing, and `TestACorrectedMasterKeepsTheFilesThatItLeavesBehind` the example. Older tests whose deliveries drop tracks now answer the refusal.
- **Cost:** A script that replaces a master with a poorer one needs `--leave`. A kept file is read once more, and must stay where it is.
