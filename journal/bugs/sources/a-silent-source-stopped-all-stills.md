# One silent source stopped a node's stills of every title

- **Found by:** an independent test of the clients, by a model.
- **How it showed:** While one title's server did not answer, posters of another got 429 after 10 s.
- **Cause:** A still kept its turn while it waited for its source.
- **Fix:** It gives its turn up once its source has kept it waiting. No title has more stills under way than the node has turns.
- **Test:** `TestASilentSourceHoldsUpNoOtherTitlesStills`.
- **Cost:** Those that wait keep their encoder processes, so their number is limited, to four times the turns. More silent titles than that still hold up the rest.
