# Valid keys were dropped, and late ones never taken

- **Found by:** an independent test of connectors, by a model.
- **How it showed:** The service that gives a role's keys failed 35 s before they expired, and viewers got 503. Nodes that started 3 s before their credentials file could never erase from an earlier archive.
- **Cause:** minio-go calls keys expired at four fifths of their life, and then gives the error of a failed renewal in their place. The archive kept the result of its first connection, even a failure.
- **Fix:** Keys are given until they expire, and are renewed in the background, at most once a second. The archive keeps only a success.
- **Test:** `TestValidKeysOutlastAnOutageOfTheirService`, `TestKeysThatComeLateReachTheArchive`.
- **Cost:** None.

The first test then failed one run in five, and in CI. It ended the outage while a renewal could be between its two requests, so that renewal brought keys a step early. It now lets that renewal end first, and passed 200 times of 200 on busy cores.
