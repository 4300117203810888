# Two lossy followers ousted a sound leader

- **Found by:** CI, in `TestALeaderThatIsNoWorseThanTheOthersStays/lossy_followers/seed1`.
- **How it showed:** Two followers of five lost a quarter of their packets, on all their links. In 8 of 420 runs they ousted the leader, always early, before it could tell them that they were degraded.
- **Cause:** Half of the monitors may oust a leader for which one has waited 600 ms, if most monitors answered three times as fast. TCP mends a loss after 200 ms, a second one after 600 ms and a third after 1.4 s. So a monitor that lost a packet twice on its way to the leader, and once on its way to each of the others, found the others prompt.
- **Fix:** Half of the monitors are enough only if the one who decides has had no lapse with another monitor in the last 2 s. A lapse is a wait of 200 ms that is three times that link's best. So long links and dead monitors are none. A lapse of a monitor on the leader's host does not count from outside that host. The rule for a majority of monitors is as it was.
- **Test:** `TestTwoMonitorsWithLapsesOnOtherLinksOustNoSoundLeader` failed in 30 of 30 runs before the fix. `TestHalfOfTheMonitorsOustALeaderBesideOtherTrouble` passes before and after, and guards what must not get slower. The test that CI ran is unchanged, and has since failed in 0 of 2,100 runs.
- **Cost:** If exactly half of the monitors lose the leader within about 2 s of another monitor's lapse, or 3 s of its death, they do not oust it meanwhile. They then depend on detours, or on a further monitor's complaint. That takes two faults at once. A monitor that kept lapsing made this last for good, which [a later fix](a-pausing-follower-kept-a-lossy-leader.md) mended.
- **Rejected, by reasoning:** Asking that every monitor answered within 200 ms would turn the rule off on long links, and beside a dead monitor. Asking that all were three times as fast still lets single losses pass.
- **Not mended:** Two monitors whose other links show no lapse at all still [look like the victims of a lossy leader](../../health.md#what-no-measure-can-tell).
