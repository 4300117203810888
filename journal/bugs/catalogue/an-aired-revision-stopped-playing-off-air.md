# An aired revision stopped playing when its title went off air

- **Found by:** the merge's oracle, in 3 of about 25,000 histories.
- **How it showed:** A merge deleted the live revision, and left only one that it had replaced. That one's saved segments were then refused, though nobody had deleted it.
- **Cause:** It was hidden whole, so that new viewers would not be sent to it.
- **Fix:** Only its number is hidden. Its hashed names play, as those of any old revision do.
- **Test:** `TestAReplacedMasterNeverStandsInForALostOne`.
- **Cost:** None.
