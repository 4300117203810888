# After a power cut, the shipped cache served short segments

**Found by** an independent test of clients, by a model.

**How it showed.** A 200 had its full length and a part of its body, on every try.

**Cause.** nginx does not sync a file before it names it, and checks no length on a hit.

**Fix.** A rule for systemd-tmpfiles empties the cache at each boot.

**Test.** `TestABootEmptiesTheCache`, which runs the rule but boots no machine.

**Cost.** A front starts cold after each boot.
