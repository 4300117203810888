# What a decoder gives is not always the picture

Public bug reports of other transcoders gave files that wick imported with no word, and played wrongly: grey, green and violet, at half their height, or twice side by side. In each, FFmpeg reported success.

The import now compares the decoded pictures with what the container and the stream declare. It does so at the opening, at ten points, and wherever H.264 or HEVC has parameter sets that it has not had before. The scan reads every packet anyway, so those joins cost nothing to find.

| choice | why |
|---|---|
| A decoder's "unsupported" refuses the file, unless it is about data that no picture needs. | It is the one sign that covers codecs and features that nobody has listed. Damage can produce the same words, so they count only before a decoder's first picture, and at most of the points. |
| Separate fields are woven in the reel. | Everything after it then sees an ordinary interlaced picture, so deinterlacing and field matching need no second path. |
| 3D shows the left eye, in whichever shape lies between 5:4 and 2.5:1. | The stated shape can't be trusted: ffmpeg's muxer and mkvmerge write different display sizes for the same picture. The candidates differ by factors of two, so only one fits. |
| Alpha is laid over black before scaling. | Afterwards, the colours under transparent pixels would bleed into the edges. The scaler's own blending takes black for 0, not 16. |
| Dolby Vision profile 5 is refused. | Its colours need each frame's reshaping, which FFmpeg 5.1 does only on a GPU. |
| Ordered chapters and IMF packages are refused. | Both are playlists over files. A title's master is one file on one clock, and ffmpeg or mkvmerge can flatten them. |

Of 400 files in the test data of Media3 and Shaka Packager, release 0.4 takes 224. These checks refused none of those, and changed no frame rate. They found alpha in three and a second layer in four.

## Wrong guesses
- I believed an MXF that declares YCbCr. FFmpeg's muxer declares that for RGB too, and QuickTime declares nothing, while the decoder takes any JPEG 2000 4:4:4 for RGB. The samples now decide: RGB that is read as YCbCr is out of gamut, or has chroma that follows its luma.
- I ignored alpha only if it was zero everywhere. CineForm that FFmpeg encoded decodes its opaque areas as nearly transparent, and played almost black. An alpha that never reaches a quarter is now ignored, and named.
- HEVC that is marked as fields need not be: x265 marks whole frames so if it is told to. Their rate and their shape tell them apart.

## Audio that a guess could cost its dialogue
Eight unlabelled channels may be 5.1 and stereo, or four pairs. The only sign was an LFE that holds little but bass, and where it did not, the default track had no centre. A warning was no cure, so the row is refused until its `layout` says.

To refuse every such master would stop the many that really are pairs. The two sides of a stereo mix with speech in it are correlated, and a centre and an LFE never are. So the import keeps every 499th sample of each channel, and takes the third and fourth for a pair if their correlation is over 0.5. That threshold was tried only on made-up signals, not on real masters.

A stream that says it holds two programmes is split packet by packet, since broadcasts change to stereo for advertisements. Broadcasters also set that mode for one programme that is sent twice, so channels that are the same stay one track.
