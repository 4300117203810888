# A host without a zone stopped all warming

- **Found by:** an independent test of storage, by a model.
- **How it showed:** With three hosts of four in zones, `wick warm --wait` stuck at 129 of 200 segments, and the status blamed full disks.
- **Cause:** A save of prewarm demanded two zones once any two were up. Its first copy went to the segment's home, and no node is known to be in another zone than a host that has none.
- **Fix:** The demand is the most that the home allows, so two hosts if it has no zone. A save that does demand two zones puts no copy on such a host. To keep all prewarm off those hosts would have filled the few that have zones.
- **Test:** `TestAHostWithoutAZoneStopsNoWarming`.
- **Cost:** Such a host's segments are only known to be on two hosts, as viewers' are. The status names the host.
