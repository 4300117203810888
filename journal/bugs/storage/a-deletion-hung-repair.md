# Deleting a title while its lost segments were encoded stopped a node's repair

**Found by** an independent test of the core, by a model.

**How it showed.** Other titles' 21 lost segments had no copy after 73 s.

**Cause.** The coordinator dropped a deleted title's jobs without a word, and repair waited for them without end. A viewer likewise waited 30 s for its 404.

**Fix.** Those who wait are told. A round of repair also no longer waits for its encodes without limit.

**Test.** `TestThoseWhoWaitForADeletedTitleAreTold`.

**Cost.** None measured.
