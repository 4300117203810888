# An ADPCM dub played the wrong minute

- **Found by:** an independent test of real video and audio, by a model.
- **How it showed:** The dub advanced at a third of its pace from one segment to the next.
- **Cause:** The demuxer seeks by the header's bitrate, which said 128 kbit/s for a true 384.
- **Fix:** The import notes the size and length of the file's packets. Seeks and times go by those.
- **Test:** `TestAudioOfAnyFormatIsInStepAndTheSameFromAnyPoint`
- **Cost:** Recipe 7.
