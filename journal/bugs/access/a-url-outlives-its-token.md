# A signed URL outlives the token that signed it

- **Found by:** a review of revocations, by a model.
- **How it shows:** After a `sign` token is revoked, its URLs play until they expire or the keys are rotated with no grace.
- **Cause:** A URL names a title, a key and a window, and nothing of who asked for it. [That lets caches share it](../../signed-urls.md).
- **Tried:** The revocation also rotates the keys, with no grace. That passes the known bug's test, and fails no other test of the API. It was dropped, since it ends every URL, whichever token or key signed it. To replace a shop's token as a matter of routine would stop all viewers in mid-film.
- **Fix:** The URL [names its token](../../revocations.md) under the signature. I had feared that this takes a key for each token, and it does not.
- **Test:** `TestAURLEndsWithTheTokenThatSignedIt`.
