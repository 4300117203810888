# A named successor asked for leave to stand

- **Found by:** `TestResigningTakesNoTimeout`, which failed in 17 runs of 100 on four busy cores.
- **How it showed:** A resignation in a cluster of 30 took 300 ms, not 5.
- **Cause:** A successor that was no standby asked the standbys first. They said no if they had voted in the last 125 ms.
- **Fix:** A node that was named stands at once.
- **Test:** the same.
- **Cost:** None.
