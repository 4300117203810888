# Stereo and surround in HLS

With all sound in one group, every variant had to declare 5.1, so a stereo viewer's `BANDWIDTH` was 180 kbit/s too high. Only one of a language's tracks could be chosen unasked, so no player took 5.1 by itself. Apple's authoring rules ask for a group for each count of channels.

Two plain groups (e2c7252) suited Shaka, and made hls.js worse. It keeps to one family of codecs, but not to one count of channels, so it took each surround variant for a step up. At each change of group it drops its buffer of sound. These are single runs of a warm title in Chromium, on emulated lines and a shared machine.

| line | two plain groups | stereo says `HDCP-LEVEL=NONE` |
|---|---|---|
| 25 Mbit/s | went to 5.1 after one segment | stereo throughout |
| 5 Mbit/s | changed group three times, and fetched the first sound four times | stereo throughout |
| 2.5 Mbit/s | went to 5.1, and stalled for 0.16 s | stereo throughout |

hls.js sorts its variants by `HDCP-LEVEL` before all else, and takes the highest that fits. The attribute is true of every variant, but stating it for stereo alone puts all stereo above all surround. That leans on one player's sort, so `TestPlayersKeepToStereoUntilSurroundIsChosen` holds it. When no variant fits, hls.js may still fall to its lowest, which is 360p with 5.1.

A protected title once had the attribute too, though its licence may demand HDCP, and wick does not know the licence's terms. It now has none. To leave it out and do no more would bring back the two plain groups. So for a browser its stereo variants declare the peak of those with 5.1. hls.js takes two variants with equal attributes for one that has both groups, and stays in the first. That overstates stereo's peak by the difference between the two, which is why a clear title keeps the attribute, and other players get the exact peak.

The usual cure is surround in AC-3, which hls.js takes for another family. I did not build that: Chromium can't decode it, so 5.1 would be lost there, or be a third track.

RFC 8216 wants the same members in every group. A mix with no surround is therefore in the surround group as stereo, and not as a 5.1 track with four silent channels.
