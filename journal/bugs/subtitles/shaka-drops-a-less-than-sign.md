# Shaka drops what follows a `<` in a cue

This bug is open.

- **Found by:** a test of four players, by a model.
- **How it shows:** `I <3 you` shows as `I`, when Shaka 5.3.8 draws with the browser's own captions.
- **Cause:** wick writes `&lt;`, as WebVTT requires. Shaka unescapes the text, and gives it to a `VTTCue` without escaping it again, so the browser reads it a second time.
- **Why it is open:** This is from Shaka's source. It unescapes `&lt;`, `&#60;` and `&#x3C;` alike. Text that survives two readings, such as `&amp;lt;`, is wrong in every player that reads once. Shaka leaves `&LT;` alone, so the browser would show it rightly, but Shaka's own displayer would show those four characters. A look-alike such as `＜` changes the text for every viewer. All players get the same bytes, so the fix belongs in Shaka.
- **Tried:** Other spellings, in ffmpeg 5.1. It shows `&LT;` and `&lt` as they are written, and `&amp;lt;` as `&lt;`, so these, which get past Shaka's unescaping, are wrong there. None was run in a browser. Nor can any be right in both of Shaka's displayers: they get the same string, which one shows as it is, so it must hold a plain `<`, and the other gives to a `VTTCue`, where every plain `<` opens a tag.
- **Test:** `TestShakaShowsALessThanSign`, which is expected to fail.
