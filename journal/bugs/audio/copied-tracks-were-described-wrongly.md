# Copied tracks were described wrongly

- **Found by:** an independent test of dubs and copied tracks, by a model.
- **How it showed:** A rung declared 5.9 times what it sent. Encrypted, one of 16 slices passed its peak. Monochrome was served as 4:2:0, and Atmos as plain 5.1.
- **Cause:** Sizes were those of whole packets, with filler that is dropped. Encryption was reckoned for one slice. The chroma came from the decoder, and the header of E-AC-3 was not read to its end.
- **Fix:** The scan adds up and counts slices, and takes the chroma from the SPS. The count of Atmos objects goes into the init segment and both manifests. No device has played that.
- **Test:** `TestACopiedRungDeclaresWhatItSends`, `TestASourceThatPlayersCouldNotSwitchToIsEncoded`, `TestPassedAtmosIsLabelled`
- **Cost:** Recipe 7.
