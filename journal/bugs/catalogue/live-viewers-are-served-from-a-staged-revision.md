# Live viewers are served from a staged revision

- **Found by:** an independent review of the design, on the running system, by a model.
- **How it showed:** With the same video staged from another folder, live viewers got 500 once that delivery was deleted. A viewer who was steered down got the staged revision's rung, and 404s. `wick sign --max-height` went by the staged ladder.
- **Cause:** A track's name led to the newest revision that listed it.
- **Fix:** It leads to the live revision, then to one that has aired, and only then to a staged one. See [the design](../../track-names.md).
- **Test:** `TestEveryLiveTrackLeadsToTheLiveLadderAndFiles`, `TestACapIsCheckedAgainstTheLadderThatItsURLPlays`.
- **Cost:** A preview reads the tracks that it shares with the live revision from the live file, and is steered along the live ladder from those.
