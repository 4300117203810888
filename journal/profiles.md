# Profiles, trims, loudness and cues

## A changed ladder must keep its rungs
A track's name is a hash of its inputs, so I expected the rungs that stay to keep their names by themselves. They do in easy cases. But an import tunes each rung against its neighbours. The top rung sets the number of samples and the encoder's tuning, a rung is refined until it beats the one below, and hard scenes are found for all rungs together. A new top rung can so change the bytes of every other.

| option | verdict |
|---|---|
| Tune each rung alone | Not built. It gives up the rule that no rung looks worse than the one below. |
| Give the probe the old recipe, and pin its rungs | Not built. It works only within one version of the recipe, so it would fail for the titles of release 0.4. |
| Keep the old rung with its old recipe, as a further file of the plan | Kept. Dubs and corrected subtitles already work that way. |

The cost is that old and new rungs no longer share a decode in prewarm. The source is also read whole again, since a recipe does not keep the sizes of its packets.

The ledger holds only a profile's present definition, and each recipe holds a copy of the one that it was made with. So no change or loss of a profile can alter a title. To apply a profile is an import that refuses a changed master, since otherwise a new ladder could publish an edit that nobody had approved.

## Trims
Every file of a title counts time from the master's beginning, so a new trim needs no new subtitles. An empty cell keeps a trim even when the master is replaced. A layout does not, but here the mistake would turn a trailer into the whole film.

## Loudness
My first meter read the track as it would be encoded. For 5.1 folded to stereo, that is after the limiter, so a loud mix read too low, and came out 2.4 LU over its target. The import now measures again whenever the limiter is at work, before or after the gain.

ffmpeg's `ebur128` on the served AAC reads up to 0.7 LU under the target on pink noise. ffmpeg's own encode of one such signal lost 0.3 LU, probably since AAC drops the highest frequencies. I did not correct for that, and tried no real programme.

## AC-3
Its frames can't be cut, so the track keeps the source's phase, and starts up to 32 ms after the picture. The recipe holds one frame of silence for the places where the source has none. Without it, a master whose audio ends early would have empty segments.

## Cues
| option | verdict |
|---|---|
| Begin the grid of 4 s anew at each cue | Not built. Each index would need a search to give its time, and no master's IDRs would lie on the grid after the first cue. |
| Split the segment that holds the cue | Not built. A piece can be one frame long, which is shorter than a frame of audio. |
| Move the nearest boundary onto the cue | Kept. Two segments last from 2 to 6 s, and all others stay as they were. |

Cues are part of every track's name, so a new cue makes the whole title cold, though only two segments differ. To name segments and not tracks would mend that.
