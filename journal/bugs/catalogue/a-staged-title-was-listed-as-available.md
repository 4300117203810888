# A title that was only staged was listed as available

- **Found by:** a week's use by the manual, by a model.
- **How it showed:** `GET /titles?state=available` had a new title that was staged, and its viewers got 404.
- **Cause:** The state came from the withdrawal and the dates alone. The webhook had a further rule of its own, so the two disagreed.
- **Fix:** `api.StateOf` gives `staged` for a title with no live revision. The list, the search, the export and the webhook all use it.
- **Test:** `TestATitleThatIsOnlyStagedIsNotListedAsAvailable`.
- **Cost:** The API's `state` has one more value.
