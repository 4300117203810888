# A test needed room on the machine's own disk

**Found by** a whole run, after Go's build cache had left 11 GB free on a disk of 252 GB.

**How it showed.** `TestOneMoreMachineIsEnoughForAFullCluster` gave up waiting for the full nodes to hand copies to the one that had joined.

**Cause.** The test. The newcomer's folder lay in the system's temporary one. A node takes over copies only with twice playback's share free, which was 16 GiB there. So wick was right to move nothing.

**Fix.** The newcomer's folder lies beside the other nodes', in memory where there is room. No limit or assertion changed.
