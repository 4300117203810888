# dash.js stepped back and never ended

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** In 7 of 12 runs the page got no `ended` event.
- **Cause:** The last AAC frame reached up to 21 ms past the manifest's end, at which dash.js may stop first.
- **Fix:** Under recipe 4 that frame is declared to end with the picture. A longer manifest was rejected: where a title ends with a whole segment, players would ask for one more.
- **Test:** `TestSoundEndsWithThePicture`.
- **Cost:** None.
- **Check:** In Chromium, dash.js ended a title of 10.4 s in 12 of 12 runs, with its buffer ending at 10.4 s. With the old ending the buffer reached 10.41 s, and 1 run of 12 stepped back. `ffprobe` still shows the overhang, as it gives every AAC frame its full length.
- **What is left:** An independent test of players found that the buffer ended with the manifest in 144 plays of 144. On busy cores, dash.js still gave no `ended` in 13 of them. It missed 4 of 48 with FFmpeg's own DASH and no wick, so that rest is a race in the player.
