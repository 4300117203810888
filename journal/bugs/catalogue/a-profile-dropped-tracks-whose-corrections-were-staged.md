# A profile dropped tracks whose corrections were staged

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** `wick profile set` took an added dub and added subtitles off air, while their corrected files were staged. A discard did not bring them back.
- **Cause:** A replacement leaves out an added track in favour of its correction. The change of profile then left out the correction as staged, and put back only the tracks that an import had found.
- **Fix:** It puts back the added tracks too, and one that was the default stays the only default.
- **Test:** `TestAProfileKeepsAnAddedTrackWhoseCorrectionIsStaged`.
- **Cost:** Such a dub keeps its old bitrate, since its file has been overwritten.
