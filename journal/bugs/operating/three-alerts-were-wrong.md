# Three alerts were wrong

- **Found by:** An independent test of the connectors and the manual, by a model.
- **How it showed:** Nothing fired when every pod was gone, or when four nodes had lost one. A client's 400 paged the operator.
- **Cause:** A target that discovery does not list has no `up`. Three of four is over 70%. The list of mistakes lacked `bad_request`.
- **Fix:** Each rule covers its case. Five more reasons for refusals are counted from zero, so that their first burst shows.
- **Test:** `TestAlerts`, with three new cases. The five counters have none.
- **Cost:** None.
