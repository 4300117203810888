# A pausing follower kept a lossy leader in office

- **Found by:** an independent test of [an earlier fix](two-lossy-followers-ousted-a-sound-leader.md), by a model.
- **How it showed:** The leader of five nodes lost a quarter of its packets to two followers, while a third paused for 0.3 s every 1.5 s. It was replaced in 0 of 5 trials of 30 s. The two kept turning unready, and 6 of 1,485 cold starts were refused or late.
- **Cause:** That fix took a lapse of any one other monitor as a sign that the deciding monitor loses packets itself. Each pause renewed the doubt, so it never ended.
- **Fix:** A lapse of just one monitor counts only in the first second of a complaint. By then each link has carried ten pings and their answers. At a loss of a quarter, one link in 300 does so without a lapse, so a lossy monitor hardly ever has two such links.
- **Test:** `TestHalfOfTheMonitorsOustALeaderThoughAThirdKeepsPausing` failed in 10 of 10 runs before the fix. On real nodes the leader now went in 5 of 5 trials, in 1.5 to 3.1 s, and none of 216 starts was refused or late. `TestALeaderThatIsNoWorseThanTheOthersStays/lossy_followers/seed1`, which the earlier fix mended, failed in 0 of 1,500 runs with the race detector. With no doubt at all, it failed in 3 of 300.
- **Cost:** Beside a pausing monitor, half of the monitors oust a leader after about 1.2 s in place of 0.6 s.
- **Rejected, by reasoning:** Asking for two lapses from the start gives a lossy monitor only about four pings in which to see them. Ending every doubt after a delay would trust a monitor that lapses on all its links.
- **Not mended:** Lapses of two other monitors still keep the doubt up, as `TestHalfOfTheMonitorsOustALeaderThoughTheOtherHalfKeepPausing` shows. A monitor that hears nothing at all from the leader stops pinging after about a second, so beside a pausing monitor it can still depend on a detour. That case was not run.
