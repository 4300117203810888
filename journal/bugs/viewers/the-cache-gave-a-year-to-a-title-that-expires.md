# The shipped cache gave a year to a title that expires

- **Found by:** an independent test of clients, by a model.
- **How it showed:** After `available_until` was set to an hour ahead, 6 of 6 hits still said `max-age=31536000`. A CDN that filled then could keep the title past its date.
- **Cause:** A hit repeated the `Cache-Control` and `Expires` with which it was stored.
- **Fix:** It takes both from the node's reply that allowed the hit, which is for the same title and signature, and at most 2 s old.
- **Test:** `TestWhatIsKeptTellsOfAnExpiryThatWasSetSince`.
- **Cost:** None.
