# A viewer waited twice after an outage

- **Found by:** `test/chaos`, in one of 300 seeds with no rest between faults.
- **How it showed:** After a power cut on every node, one node held a request for `master.m3u8` for 3.5 s and then refused it.
- **Cause:** The request waited for the node's first read lease, and then in line for a slot. Each wait had a limit, but the line's began when the viewer joined it.
- **Fix:** A new viewer leaves the line 2.5 s after its request arrived. A verdict that needs no wait is given at any time.
- **Test:** `TestACrowdThatReturnsAfterAPowerCutIsAnsweredInTime`. Before the fix, 21 of its 40 viewers were refused after 3.64 s.
- **Cost:** 11 of those 40 had been admitted after 2.8 s, too late to start in time, and are now asked to come again.
