# A wild packet hid that an FLV ended early

**Found by** an independent test of damaged files, by a model.

**How it showed.** 40 damaged bytes made 4 of 24 FLVs of 18 s into titles of 5 to 10 s, with no word.

**Cause.** The demuxer took the damage for one last packet, with a time of hundreds of hours. That passed for the end of the data.

**Fix.** A track that lies over an hour beyond all that the file states does not count toward its end. Such a file is refused as truncated.

**Test.** `TestAWildPacketHidesNoTruncation`.

**Cost.** None.
