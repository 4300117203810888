# Distant nodes cut their own sound links

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** With 80 to 95 ms between five members and no fault, nodes took dozens of detours, became unready and ousted sound coordinators. Takedowns took over 3 s.
- **Cause:** After a late pong, a direct handshake got 100 ms or three times the probe's time. That was counted from the latest ping, though the answer might be to an earlier one. So a sound handshake of two round trips failed.
- **Fix:** A handshake also gets twice the time of the link's quickest, up to 400 ms. In one run each at 95 ms, with one seed, detours fell from 20 to none, and slow takedowns from 9 to none.
- **Test:** `TestALatePongFromADistantNodeCausesNoDetour`.
- **Cost:** None where a handshake takes under 50 ms. Elsewhere a dead link may get its detour up to 300 ms later.
- **Rejected:** Timing the probe from its first ping. An answer may also be left over from an earlier probe, and nothing in it says so.
