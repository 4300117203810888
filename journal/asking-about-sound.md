# Three guesses of an import that became questions or checks

Each of these saved a wrong result for good, and told the operator at most in a note.

## Unlabelled channels
Six mono streams were always 5.1, so six languages spoke at once. Now channels are joined unasked only if their fourth is an LFE: bass, silence, or 15 dB under the third. For three stereo streams only bass counts, since a silent fourth may be one side of a lopsided pair. Three or five channels have no fourth to go by, and always need a `layout`. A mix in which only one programme has any sound is harmless either way, and passes.

The refusal prints the whole cell for each reading. It applies to every mix of a file, where the check for lost dialogue looks only at the first.

I considered taking channels that correlate for one mix. Dubs share their music and effects, so they correlate as well as a mix does.

It costs one ordinary case: 5.1 with full-range sound in its fourth channel now needs `layout`. A silent fourth among six monos still passes, though it could be an unused interpreter's channel.

## A padded dub
If a master's audio leads its picture, a dub as long as that audio may start with either. The same bytes are right under both readings, so no rule can tell. Its sound decides where it can: both of its ends meet the master's under one timing, or it would outlast the picture under the other. Otherwise the import is refused, with an `ffmpeg` command for each reading.

A lead of up to 45 ms asks nothing. Codecs' delays give many clean files such a lead, and ITU-R BT.1359 puts that at the limit of what viewers notice.

A flag would be shorter to type than a command. But a dub that lies beside its film has no row to carry one, and the new file needs no answer at any later import.

## Damage in a master that becomes a rung
The import decoded only the first 20 s of 1080p, or 33 minutes if a profile asked for `source`.

| option | why not |
|---|---|
| Offer no copy of a title that is longer than that. | Every film would lose the rung. |
| Decode each segment as it is copied. | Damage found then can only fail the segment, since the rung is in the playlists. |
| **Decode all of it at the import.** | Kept. |

Two minutes of 1080p at 7.9 Mbit/s took 31 s more CPU time than a twin that could not be copied, in one run on a busy machine. That is 15 minutes for each hour. The check now comes after the rung is known to be of use, so other masters skip even the 20 s.
