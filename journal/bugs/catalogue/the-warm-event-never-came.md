# The warm event never came for an ordinary film

- **Found by:** an independent test of webhooks, by a model.
- **How it showed:** `wick warm --wait` succeeded on a 720p film, and the receiver heard no `title.warm`.
- **Cause:** The sender waited for the standby rungs too, which warming leaves out.
- **Fix:** It leaves them out as well.
- **Test:** `TestATitleIsWarmWithoutItsStandbyRungs`.
- **Cost:** None.
