# The players' tests failed on a busy machine

- **Found by:** CI, at 12% steal, in `TestListedCapsBindOnlyAPlayerThatIsToldOne`. The rest showed when the browser tests ran at idle priority beside a whole run of CI. None was a flaw of wick's media.

| how it showed | cause | how it was reproduced | fix |
|---|---|---|---|
| `bufferNudgeOnStall`, with 107 s buffered | The decoder was short of CPU. With two buffered ranges, hls.js nudges at any `waiting` event. | Six browsers on one core, playing a stream that ffmpeg alone had made: 1 of 3 failed, and none of 3 after the fix. | hls.js neither nudges nor skips. A stall before a hole fails, and so does a playhead that stays stuck. |
| `Found no media`, after a switch | hls.js dropped a segment and asked for it again, while its worker was still busy with it. | 1 of 460 plays of `switches.js`. | No worker. |
| The film ended, and the lowest rung never came. | The first rung chosen was on the screen already, so the second choice came in the same millisecond. hls.js then ignored the third. | 3 of 980 plays, and none of 420 after the fix. | A switch counts only once a later segment plays in the new rung. |
| The film ended, and 1080p never came. | Chromium plays audio on without video. The cold encode had until the film's end, 2.5 s later. | Every time, with 1080p held back for 6 s. | None. b307f31e paused the video until the rest was buffered. That was undone, since it would hide a flaw of a cold switch while playing. |

`TestBrowserPlaysSeeksAndSwitches` had a copy of the rule for hls.js's errors, which lacked [the earlier fixes](shaka-undid-a-tests-seek.md). All tests now share `strictHls`. A planted hole of 0.5 s still fails it. That test alone still allows no 503 at a start or a seek.

Four changes come from the players' source, and no failure was seen. Shaka bans a rung for 30 s if 15% of its frames are dropped, and skips 0.1 s after a stall of 1 s. Both are now off. `forms.js` sought back before Shaka's poll, as the test of subtitles once did. It also switched before its two buffered ranges had joined, when hls.js flushes nothing.

One of the 460 plays ended in `PIPELINE_ERROR_DECODE` at the first frame of another rung. It left no log. The likely cause is an initialization segment that was dropped with the worker's result. It has not shown in the 940 plays without a worker.

After the fixes, every test that drives a browser ran one to three times under `-steal 0.3` or `0.4`. None of those 45 jobs failed. That is too few to rule out a rare failure. The tests of the page needed no change.

## Wrong guesses
- **Excuse each kind of nudge.** The rule had grown two exceptions, and this was to be the third. But a nudge says only that the video waited, and it can skip a real flaw.
- **Let a nudge move by nothing.** At the buffer's end hls.js then nudged five times in a row, and four without progress are fatal.
- **Resume once any segment of 1080p is buffered.** While its flush is pending, hls.js may fetch the last segment first. Three of four starved runs still failed.
