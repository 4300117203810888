# A webhook's retries all went into one dead connection

- **Found by:** an independent test of webhooks, by a model.
- **How it showed:** A takedown was not told in nine minutes, though the receiver answered new connections.
- **Cause:** Under HTTP/2 a timeout ends only its stream, and Go's default transport sends no pings. Under HTTP/1 each idle connection cost a whole timeout.
- **Fix:** Package `outbound` has a transport that pings after 5 s of silence, and drops idle connections after a timeout. Key servers and the listing of a bucket's versions had the same fault, and use it too.
- **Test:** `TestDeadConnectionsCostOnlyOneRequest`.
- **Cost:** A ping every 5 s on an idle connection of HTTP/2.
