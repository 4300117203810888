# A clock that started again lost half a film

- **Found by:** an independent test of public bug reports, by a model.
- **How it showed:** An FLV or a fragmented MP4 of two recordings played 20 of 40 s, and mixed them. The remux that wick advised for MPEG-TS and MPEG-PS dropped a language, or failed.
- **Cause:** Only those two containers were checked, and nobody had run the advice.
- **Fix:** A keyframe that goes back by over a second refuses a file in any container. The command is made for the file, and a test runs it. Wrong guesses: ffmpeg closes no jump in MP4 or Matroska, even with `-use_tfdt 0`, and a jump of under 10 s needs `-dts_delta_threshold`.
- **Test:** `TestClockThatStartsAgainIsRefusedWithAdviceThatWorks`.
- **Cost:** None.
