# A revoked key became the current one

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** An old backup from 0.1 was restored before the latest. A key that 0.1 had revoked then signed URLs.
- **Cause:** 0.1 deleted a retired key's setting, and a key that the backup lacked was taken for one made after the recovery.
- **Fix:** A rotation now says when it was made. One that does not, and fits a gap in the backup's, keeps its place and so stays retired.
- **Test:** `TestAMergeRevivesNoKey`.
- **Cost:** None.
