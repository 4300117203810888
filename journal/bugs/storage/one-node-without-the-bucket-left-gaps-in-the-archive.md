# One node that could not reach the bucket left gaps in the archive

- **Found by:** an independent test of storage, by a model.
- **How it showed:** With one node of five refused by the bucket, 60 of 300 segments were never uploaded, and `delete --wait` failed.
- **Cause:** Only a node that was started without `--archive` was passed over as an uploader and as the keeper. One whose archive failed kept both jobs.
- **Fix:** It is passed over too, as long as some node's archive works, and each change of that set starts a pass of the keeper. A holder remembers its partner's uploads for five polls, since it may hear of the fault after the keeper. It never forgets those that no holder can make.
- **Test:** `TestOthersStandInForANodeThatCannotReachTheBucket`.
- **Cost:** Up to five lookups of a new copy's record in place of one, and a listing of the bucket when a node's fault begins or ends. If both holders of a new segment fail, it waits for one of them or for the keeper's next pass.
