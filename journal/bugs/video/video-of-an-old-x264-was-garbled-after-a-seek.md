# Video of an old x264 was garbled after a seek

- **Found by:** a test of real video, by a model, as a lead: a sound clip was called damaged.
- **How it showed:** The note was the lesser part. At 10 s, that clip of H.264 4:4:4 was saved with a PSNR of 17 dB, and now has 44.
- **Cause:** Before build 151, x264 departed from the standard in 4:4:4. A decoder allows for that when it reads the build's number, which only the first picture carries.
- **Fix:** The import notes the build in recipe 8, and each decoder is told.
- **Test:** `TestAnOldX264IsAllowedForAfterASeek`.
- **Cost:** None. A stream that joins several encodes gets no such number.
