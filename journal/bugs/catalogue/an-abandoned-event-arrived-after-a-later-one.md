# An abandoned event arrived after a later one

- **Found by:** an independent test of clients and connectors, by a model.
- **How it showed:** The link to a webhook's receiver lost every packet for 16 s, while a title was released and then withdrawn. The receiver heard `title.withdrawn`, then `title.ready`, and nothing more.
- **Cause:** wick gave up the first request after 10 s, and closed its connection. The kernel kept the unacknowledged bytes and went on sending them. The withdrawal went over a new connection, and got there first.
- **Fix:** Connections to other systems discard their unsent bytes when they close. That includes those to buckets, where an abandoned upload could follow a deletion. A proxy that holds a request after its client has gone is beyond this.
- **Test:** `TestWhatWasGivenUpIsNotSentOnceTheLinkIsBack`.
- **Cost:** Servers see a reset when wick closes an idle connection.
