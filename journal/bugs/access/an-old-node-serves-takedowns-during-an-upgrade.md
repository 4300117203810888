# An old node serves takedowns during an upgrade

- **Found by:** a review of the upgrade from 0.2, by a model.
- **How it shows:** A node of 0.3 that starts without a majority serves a title that two upgraded nodes withdrew while it was away.
- **Cause:** The released program ends its doubt by a timer.
- **Why no fix is possible:** That node runs none of the new code, and hears from none of it. The others could only refuse takedowns until the upgrade is over, which would keep the title playing everywhere. They name the node in their answer. The same holds for the late starts of an old coordinator in overload, which were not tried again.
- **Test:** `TestANodeThatIsNotUpgradedYetServesNothingThatWasTakenDown` is expected to fail.
