# The last day of 9999 emptied the API's answers

- **Found by:** an independent test of viewers, fronts and the API, by a model.
- **How it showed:** Every get, list and search that held a title with `available_until` 9999-12-31 gave 200 and no bytes.
- **Cause:** That day ends in the year 10000, which RFC 3339 can't write. The status had gone out before the encoder failed.
- **Fix:** A later date is shown as the last moment of 9999, which also mends ledgers that have one. A reply is encoded before its status is sent.
- **Test:** `TestTheLastDayOf9999IsADateLikeAnyOther`, `TestAnAnswerThatCantBeEncodedIsNoSuccess`.
- **Cost:** None.
