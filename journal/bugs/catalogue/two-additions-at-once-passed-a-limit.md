# Two additions at once passed a limit

- **Found by:** an independent test of the catalogue, by a model.
- **How it showed:** Webhooks that were added at once came to ten, of eight. Tokens, profiles and titles had the same gap.
- **Cause:** The node counted, and the ledger did not.
- **Fix:** From version 7 a command carries its limit. A sealed import keeps the room for the titles that it has yet to add.
- **Test:** `TestTwoAdditionsAtOncePassNoLimit`, `TestASealedChangeKeepsItsRoomInTheCatalogue`.
- **Cost:** Two new fields of a command.
