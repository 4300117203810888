# A build's name does not prove its bytes

This is fixed for a decoder that errs on ordinary streams, and open for the rest.

- **Found by:** a review, by a model.
- **How it shows:** An encoder whose decoder gives other pictures has the same build's name, since the test encode decodes none of the title's. If it is first to make a segment, those bytes are kept. If it makes a lost segment again, they fail the recorded hash, and the segment has an error until a node with the old decoder makes it. So may 0.1's damaged HEVC and 0.2's damaged MP2, whose bytes depended on what the decoder had seen before.
- **Cause:** The only proof of a segment is another making of it.
- **Fix:** Each encoder process decodes small samples before it greets its node. H.264, HEVC, VP8, VP9 and AV1 have one right answer, so a wrong one stops the process, which protects every recipe without a change of name. The decoders of MPEG-2, MPEG-4, ProRes, Motion JPEG, AAC, AC-3 and MP2 may rightly round differently, so their output goes into the name of recipe 4's build. The names of released recipes can't change.
- **Cost:** A few milliseconds at each start of a process, and 21 KB of samples. An update that changes one of the second group now needs `wick-encoder keep`, as one of x264 does.
- **Tests:** `TestAnEncoderThatDecodesDifferentlyMakesNoSegment`, and for what is open, `TestADecoderThatErrsOnlyBeyondItsSamplesMakesNoSegment`.

No fixed sample can catch a decoder that errs only on other streams, or a machine's passing fault. Nor can anything give back bytes that were lost with the only decoder that made them, or with the state that it was in. These further fixes were weighed, and none was built.

| fix | against |
|---|---|
| Keep a hash of one of the title's own pictures in its recipe. | It costs each cold start another read and decode, and still vouches for one picture alone. |
| Name the build by a hash of its libraries. | Every security update would stop all titles, unless the vulnerable libraries were kept. Two kinds of processor could not share a title. |
| Make each segment on two nodes, and compare. | It doubles the CPU, and one machine would compare with itself. It does not help a segment that is made again. |
| Serve the new bytes of a lost segment. | Caches would hold two contents under one URL. |

`wick-encoder keep` before an update keeps the old decoder, and `--replace --reencode` gives a title new URLs.
