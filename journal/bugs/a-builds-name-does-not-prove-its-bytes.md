# A build's name does not prove its bytes

This is open.

- **Found by:** a review, by a model.
- **How it shows:** An encoder whose decoder gives other pictures has the same build's name, since the test encode decodes none of the title's. If it is first to make a segment, those bytes are kept. If it makes a lost segment again, they fail the recorded hash, and the segment has an error until a node with the old decoder makes it. So may 0.1's damaged HEVC and 0.2's damaged MP2, whose bytes depended on what the decoder had seen before.
- **Cause:** The only proof of a segment is another making of it.
- **Test:** `TestAnEncoderThatDecodesDifferentlyMakesNoSegment`.

These fixes were weighed, and none was built.

| fix | against |
|---|---|
| Add decodes to the test encode. | A decoder's update mostly changes what it does with odd streams, which no fixed sample has. A machine's passing fault is not met at all. |
| Name the build by a hash of its libraries. | Every security update would stop all titles, unless the vulnerable libraries were kept. Two kinds of processor could not share a title. |
| Make each segment on two nodes, and compare. | It doubles the CPU, and one machine would compare with itself. It does not help a segment that is made again. |
| Serve the new bytes of a lost segment. | Caches would hold two contents under one URL. |

`wick-encoder keep` before an update keeps the old decoder, and `--replace --reencode` gives a title new URLs.
