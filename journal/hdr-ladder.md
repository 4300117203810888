# What an HDR ladder needs

wick tone-maps every HDR master to BT.709. A 10-bit AV1 ladder that keeps HDR10 or HLG was planned as a third prepared form, and was not begun, since the two forms that freeze with this release needed the time. Nothing here has been built or measured in wick. A new form needs no change to those two.

| part | what is missing |
|---|---|
| import | A recipe has the master's colour labels, but a plan does not say that a title can have HDR, and nodes with no encoder must know that. Nobody reads the mastering display or the light levels. Old titles could gain the form only if it does without those. |
| pictures | `engine/video`'s fitter ends in 8 bits and BT.709. It needs a path that scales in 10 bits and leaves the transfer alone, with a rule for masters that change their labels midway, and for Dolby Vision. |
| the target | A prepared segment matches its quick encode, which here shows other pictures. Either tone-map each attempt and compare that, which can't see banding in highlights, or use a fixed table of quantizers. `likeness` takes only 8 bits, and its weights are for SDR. |
| the encoder | `libav.EncodeAV1` takes only 8 bits. SVT-AV1's 10-bit code needs its own proof that bytes don't depend on the processor, and its own pinned test. |
| packaging | `av1.Sequence` needs the depth and the long form of its codec's name, and the init segment needs `mdcv` and `clli`. The parser that encrypts already skips metadata and reads `high_bitdepth`. |
| the offer | `VIDEO-RANGE=PQ` or `HLG` with a higher `SCORE`, an adaptation set of its own with the three CICP properties, and a filter for devices that decode AV1 but show only SDR. |
| the ladder | A form has the rungs of its quick ladder, so 2160p needs a profile that has it. |
| the price | A 2160p segment keeps 2.4 GB of 10-bit pictures at 24 a second, and takes a minute or more of CPU. A lost one can't be made ahead of a viewer on a few slots, so the form should be offered only with an archive. |
| proof | Real HDR masters and an HDR display. Neither was at hand, and headless Chromium shows only that a stream decodes. |
