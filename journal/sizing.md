# The arithmetic of sizing

[The manual](../docs/cluster/sizing.md) gives the results of these formulas, for 25,000 standard viewers of 40,000 titles on nodes of 10 slots.

## A warm evening

```
cold share = 1 − H(warm titles) / H(all titles)     H(n) = 1/1ˢ + 1/2ˢ + … + 1/nˢ, for skew s
overfetch  = 1 + buffer × (1 + seeks) / session     1.15 for standard viewers
slots      = viewers × cold share × overfetch × 1.375 s / 4 s / 0.8
```

At that load of 80%, **a slot carries two cold viewers**, all with the whole ladder. The example then needs this many nodes:

| warm titles | skew 0.8 | skew 1.0 | skew 1.2 | their disk |
|---|---|---|---|---|
| 1,000 | 722 | 408 | 163 | 14 TB |
| 5,000 | 471 | 230 | 77 | 68 TB |
| 10,000 | 335 | 154 | 48 | 135 TB |
| 20,000 | 179 | 77 | 23 | 270 TB |

The formula ignores sharing, so it overstates the need when few titles are warm. Prewarm also needs less disk, since it takes the most watched parts of titles first.

## The network, without the shipped front

```
to viewers    = viewers × overfetch × 3.27 Mbit/s × (1 − the CDN's hit ratio)
between nodes = to viewers × (1 − (1 − cold share) × 2 / nodes)
```

Nearly every segment that a node serves has crossed the network once: from a holder, or from the
worker that made it. Without a CDN the example sends 94 Gbit/s to viewers, and each node sends
940 Mbit/s and receives 470.
