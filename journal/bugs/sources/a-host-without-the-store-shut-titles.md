# A host without the store shut titles that another host could read

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** A store fell silent for both nodes of one host. At the third node, 3 or 4 of 8 titles were refused for 15 s.
- **Cause:** A job that waits for its source gets one more try, which could go to the same host.
- **Fix:** That try goes to another host, if one has room. A node that was helping with the job may take it.
- **Test:** `TestAJobThatWaitsForItsSourceIsTriedOnAnotherHost`.
- **Still open:** No third node tries, so two hosts without the store still shut a title. On a busy machine, one such host still shut 1 title of 8, for a reason that is not known.
