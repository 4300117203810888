# A slow source was blamed on the encoder

- **Found by:** a review, by a model.
- **How it showed:** A part that ran out of time while it waited for its source failed as if its encoder had crashed.
- **Cause:** The time limit ended the read, and that error named no culprit.
- **Fix:** A part that runs out of time, and waited for over half of it, fails as a passing fault of its source.
- **Test:** `TestSlowSourceIsNotBlamedOnTheEncoder`.
- **Cost:** None.
