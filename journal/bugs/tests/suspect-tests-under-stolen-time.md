# Tests that were suspected of failing by chance, under stolen time

Each of these had failed in CI, or was thought likely to. Most had been mended since. They ran on four cores of a busy machine, and all of a run's processes were stopped for 5 to 25 ms, for 13 to 20% of the time. So few runs rule out only a common failure. None of the tests was changed.

| test | at once | failed |
|---|---|---|
| `TestListedCapsBindOnlyAPlayerThatIsToldOne` | 2 | 0 of 6 |
| `TestOperator` | 3 | 0 of 8 |
| `TestFaultsWithEveryTrackOfAFilm`, with viewers of stand-in titles | 1 | 0 of 5 |
| `TestPremiereEncodesEachSegmentOnce` | 1 | 0 of 4 |
| `TestJoinEndsOnceItsNodesAreRemoved`, with one process at a time paused for up to 2.5 s instead | 8 or 16 | 0 of 160 |
| `TestTheHooksOfTheLargestCatalogueFitTheSmallestNode`, with `GOMAXPROCS=32` and no pauses | 1 | 0 of 10 |
| `TestThroughTheFront`, which has two clusters at a time | 1 | 0 of 4 |
| the same, beside a compiler and other tests | 2 | **3 of 4** |

## Not traced
In that last row each cluster had under a quarter of the cores that it reserves. Six of 20 clusters broke P3, always in the seconds after the majority returned.

- In four, the front held a request for over 3 s. Most took 3.2 to 3.5 s, which a stall explains. Two took 3.8 and 5.1 s, and both were the second try of the same start, sent under a second before the links healed. A fault of wick is not ruled out. Its other tries were refused after 2.6 s, so it was not taken for a watcher throughout. One lead is that a start which has missed its time is served late on purpose, with no further limit.
- In the other two, and in one of those, a warm start took 2 to 3 s.

## Left as they are
`TestWinLoseAndWinAgain` and the tests of nodes that half work count elections, so a stall of half a second can fail them. Allowing one more would hide a coordinator that gives way because it is stuck.

## Property tests
They drew a new seed in each run, and now use `seeded.Check`. A search of up to 1,000 cases each, from another seed, found nothing.
