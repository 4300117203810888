# A change ignored the header for protection

- **Found by:** an independent test of the API, by a model.
- **How it showed:** `PUT /titles/{id}` with `Wick-Protect` gave 201, and the film played in clear. So did an import with `Wick-Protection` or `X-Wick-Protect`.
- **Cause:** Only the two imports read the header. Unknown fields and parameters were refused, but no header was.
- **Fix:** A change gets 400 for a header of that kind which its route does not read. Reads and takedowns still take any.
- **Test:** `TestAChangeRefusesAHeaderThatItWouldIgnore`.
