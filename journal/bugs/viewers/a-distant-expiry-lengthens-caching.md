# A distant expiry lengthens caching

- **Found by:** an independent test of the viewers' side, by a model.
- **How it showed:** A title that expires in 2035 got a `max-age` of eight years, where one with no end gets one.
- **Cause:** The time left was not bounded.
- **Fix:** It is at most a year.
- **Test:** `TestADistantExpiryLengthensNoCaching`.
- **Cost:** None.
