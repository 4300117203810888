# A small timecode shifted a sidecar that was right

**Found by** an independent test of subtitles, by a model.

**How it showed.** In a clip with the timecode 00:00:12:00, every cue of an SRT came 12 s early, since its last cue outlasted the clip by 0.2 s. The fix for captions that start at a timecode brought this in.

**Cause.** Any gain in the time for which cues show was taken as proof that the file follows the timecode.

**Fix.** A file follows it only if the film's opening would otherwise have no cue, or a quarter of its cues would never show. The first fix left SCC and TTML out, and counted the cues' time, which a second test got past. The second held them to the quarter too, and missed files that do follow a small timecode. For times that are written as timecodes, one lost cue is now enough.

**Test.** `TestASmallTimecodeShiftsNoSidecarThatFitsFromZero`.

**Cost.** None.
