# Two labels of colour were lost on the way to the import

## Matrices 15 to 17
- **How it showed:** A video in IPT-C2 or YCgCo-R was read as YCbCr, with wrong colours and no remark.
- **Cause:** FFmpeg 5.1's decoders of H.264 and HEVC, and its reader of MP4, report a matrix that they have no name for as undeclared.
- **Fix:** The import reads the number itself: from MP4's `colr` box, and from each distinct sequence header through libavcodec's `trace_headers` filter, so wick needs no parser of its own. It refuses 15 to 17. Higher numbers are reserved, and still count as undeclared.
- **Test:** `TestAColourMatrixThatFFmpegDoesNotKnowIsRefused`.

## RGB of limited range
- **How it showed:** Black played as dark grey.
- **Cause:** swscale takes all RGB for full range.
- **Fix:** The recipe says that the range is limited, and the engine widens it again after the scaler.
- **Not chosen:** To believe the label alone. A tool that marks all video as limited would then lose its shadows and highlights. If over 1% of the samples at any point that the import decodes lie well outside the range, the label is ignored, with a remark.
- **Test:** `TestRGBOfLimitedRangeKeepsItsBlack`.
