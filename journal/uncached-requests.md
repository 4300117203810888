# The requests that no CDN answers

## The problem
A million viewers behind a CDN still send the nodes about 65,000 requests a second: the multivariant playlist, each viewer's own media playlists, and steering. The media playlist of a two-hour film cost a node 28 times what nginx takes to send the same bytes from a file. It has the viewer's ticket on every line, which a loss of nodes needs.

## Where the time went
In a profile of a node, 51% of that request was gzip at its fastest level, and 19% was writing the text. The other two requests have no such peak. The largest parts are gzip in the multivariant playlist, at 10%, and the check that a title is wholly saved in steering, at 19%. Both were left.

## Options
| option | outcome |
|---|---|
| Keep a compressed template for each playlist, and patch in the ticket and the checksum. | Not built. By estimate a template takes 2 ms to make, and a long catalogue would miss that cache too often. |
| Send no gzip. | It took as long, for the hash and the socket, and is 123 kB. |
| A compressor that looks only two lines back, with fixed codes. | Kept. |
| Format a segment's lines once in ten, and patch the last digit. | Kept. |

These ran on a machine that was busy with other work, so only the ratios mean much. `BenchmarkViewersPlaylist` times each change alone:

| step | before | after |
|---|---|---|
| writing | 114 to 129 µs | 66 to 115 µs, in a later run |
| compressing | 248 to 309 µs | 106 to 156 µs |

`BenchmarkUncached` gives a node's CPU time for the whole request, with the two builds in turn: 628, 590 and 533 µs before, and 324, 322 and 340 µs after. The reply grows from 5.3 to 7.0 kB, beside segments of a megabyte. Shared playlists keep the library's gzip, since their bytes may never change.

I had expected ten times from the compressor, and got a little over two. Its first form compared eight bytes at a time, and guessing each match's length from the last gained only a tenth more. To go much further, the compressed entries would have to be written without the text, and the checksum worked out from its parts.
