# `wick bench` failed on a cluster that needs signed URLs

- **Found by:** a run of the commands by a model.
- **How it showed:** Every start got 403, and `wick check` blamed the cluster.
- **Cause:** Neither the viewers nor the audit signed their URLs.
- **Fix:** Both ask the cluster for a signature when a title gives 403, and keep it.
- **Test:** `TestBenchAndCheckSignTheirURLs`.
- **Cost:** On such a cluster, a title's first start includes a refusal and a call to sign.
