# dash.js stepped back and never ended

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** In 7 of 12 runs the page got no `ended` event.
- **Cause:** The last AAC frame reached up to 21 ms past the manifest's end, at which dash.js may stop first.
- **Fix:** Under recipe 4 that frame is declared to end with the picture. A longer manifest was rejected: where a title ends with a whole segment, players would ask for one more.
- **Test:** `TestSoundEndsWithThePicture`.
- **Cost:** None.
