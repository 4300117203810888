# Refusals after a frozen majority repeated only in part

- **Found by:** an earlier independent check. New viewers were refused for up to 7 s after a majority had been frozen.
- **Tried:** `SIGSTOP` of a majority of three nodes and of five, with and without the coordinator.
- **With viewers who needed 40 or 80% of the slots:** In seven freezes of 4 to 36 s, no request that began after the thaw was refused, until the next fault. Every frozen node was ready within 0.9 s.
- **With 13 starts a second, half of them cold, sent to the frozen nodes too:** In 3 of 18 freezes, some new viewers got "every encoder is busy", the last of them 2.2 s after the thaw. All three freezes had lasted 30 s. Others were led to a short ladder. Each refusal that was printed came within 3 s.
- **A guess at the cause:** The starts that lay in the frozen nodes' sockets all arrive at once, and are a true burst.
- **Not tried:** nodes that find room on full disks at once. There is no test, and the README's row stays.
