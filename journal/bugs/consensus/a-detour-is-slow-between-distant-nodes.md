# A detour is slow between distant nodes

This bug is open.

- **Found by:** an independent check of a record of clients' requests, by a model.
- **How it showed:** With 95 ms between five members, one follower's link to the coordinator dropped packets for 0.8 s or more. The follower heard nothing for 2 to 3 s, and refused starts in 7 cuts of 10. In 2 it refused a viewer who was watching. At 40 ms it refused nobody.
- **Cause:** The steps come one after another. Probes and a direct handshake that must fail take about a second. Each connection through the go-between then takes six round trips. The old connections are closed when the path changes, so a link that heals meanwhile is of no help. A request is refused after a fixed 2.5 s.
- **What was tried:** Each figure is from one run of ten cuts at 95 ms, on busy cores. The first run had no cuts of 6 s.

| change | cuts with a refused start | longest wait of a read |
|---|---|---|
| none | 6 | 2.8 s |
| The first test of the direct path gets a handshake's fair time, and not 100 ms, so a needless detour ends sooner. | 4 | 3.1 s |
| That, and the inner handshake is sent with the request for the tunnel, which saves a round trip. | 4 | 2.9 s |

Neither ends the refusals, and the gain is within the noise, so neither was kept.

- **Not tried:** Dialling the tunnel during the direct handshake would save about 0.6 s, but adds connections to a [network that is only full](probes-still-add-to-a-full-network.md). Keeping the old path's connections until the new path has its own would mend short cuts, and the return from a detour.
- **Test:** `TestABriefCutBetweenDistantNodesCostsNoMoreThanItLasts`, which is expected to fail. It shows the silence of the link, and not the refusals.
