# Some tests failed on two cores

- **Found by:** a review of the tests, by a model.
- **How it showed:** On two cores, eleven tests in `test/faults`, `test/encoders`, `test/archive`, `test/trouble`, `test/play` and `test/sources` failed, most with starts that were late or refused.
- **Cause:** Their real encodes, or their nodes with a front and an audience, need more CPU than that to meet the promised times.
- **Fix:** They say how many cores they need, and skip on fewer. Their limits are unchanged, and CI runs them.
- **Test:** Those packages, run under `taskset` on two cores of a busy machine.
- **Not shown:** The whole suite was never run on two cores, since that takes hours. Only `test/lessons` and `test/catalog` were run there besides, and passed. `test/sources` was cut short.
