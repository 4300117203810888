# A slow encode made a start late, with no refusal

**Found by** a review of the promises against the manual, by a model.

**How it showed.** A seek in 4K, or real titles on busy cores, got a segment after 4 to 6 s. P3 wants the segment or a retry hint within 3 s.

**Cause.** `Table.refusal` excused a newcomer whenever the coordinator said that only its own encode kept it.

**Fix.** Such a start is refused too, with the reason `encoding`. It is held 0.25 s longer than one that was held up, since its encode may yet end in time. The job goes on, and the retry finds it.

**What it cost.** The viewer starts later, by the player's pause between attempts. With an encode of 5 s, hls.js, Shaka and dash.js played at their defaults. With one of 12 s, Shaka used up its two attempts and reported an error, so the manual gives its setting.

**What failed.** A refusal for every player. ffmpeg goes on without the refused segment, or ends if there is no other. A wrong film is worse than a late one, so a request whose `User-Agent` is ffmpeg's still waits. That rest is a known issue.

**That fix caused another,** found by an independent test of it. mpv uses ffmpeg's libraries under its own name, and lost a title's first 4 s. Those libraries also send `Icy-MetaData`, which now counts too. VLC, GStreamer and Safari were not tried.

**Tests.** `TestAStartWhoseOwnEncodeIsSlowIsRefusedInTime`, `TestPlayersGetThroughAStartThatIsRefusedForItsSlowEncode` and `TestFFmpegLosesNoOpeningToASlowEncode`. The rig's viewer now asks again after this one refusal, on the same clock, so its limits hold as before. It would not notice that refusal of a viewer who is watching, which `TestOnlyAStartIsRefusedAndWithItsTrueReason` and the simulator do. The simulator's referee allows it only once the start's time is all but up.
