# The standard ladder repeats a small source's size

This bug is open.

- **Found by:** a review, by a model.
- **How it shows:** A source of 720p has the rungs 360, 480, 720 and 720, so a player's menu may show 720p twice.
- **Cause:** wick never enlarges, and the standard ladder always has its four rungs. The upper one has the same size and more bits.
- **Why it is open:** This is from reading, and nothing was built. The only cure is to leave a rung out. The manual promises all four, and a rung's name is in its URL, so `/titles/ID/1080p/index.m3u8` would get 404 for some titles, and for an old title once it is encoded again. The upper rung is also such a title's best picture. A profile that lists only the sizes that a source has avoids the repeat.
- **Test:** `TestNoTwoRungsOfTheStandardLadderHaveOneSize`, which is expected to fail.
