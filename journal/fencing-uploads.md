# Making a bucket refuse a late upload

`wick catalog delete --wait` said that the last copy was gone, and the bucket then [stored an upload](bugs/storage/a-late-upload-outlived-a-deletion.md) that it had never answered. wick waited a minute for those. No wait is long enough, so the bucket itself has to refuse them.

| option | requests a segment, beside the read back | verdict |
|---|---|---|
| Upload with `If-None-Match: *`, and have a deletion leave an empty object under each unanswered key | 1 | The sender must remember those keys for as long as the title lives, and forgets them with its disk. The empty objects stay for good, and every eraser must spare them. |
| A multipart upload, which is aborted if it gets no answer | 3 | It works on any store. But a node that dies with its disk leaves parts of the film that no listing of objects shows. |
| **Write an empty object, and upload with `If-Match` on its ETag** | 2, and a `HEAD` | Chosen. The deletion that wick does anyway is the fence. Nothing is remembered, and nothing is left. |

Only the last was built. An empty object does no harm: a listing passes over it, and a read takes it for damaged, in the last release too.

## The empty object was not enough
It can be late too. All empty objects have one ETag, so if one landed after the deletion, any late upload of that segment found it there. An empty write with no answer was therefore waited for, and after a crash every upload was taken for one.

Once every save was [written through](writing-through.md), nearly every watched title had an upload under way, and `delete --wait` took 16 minutes after a crash. We had guessed that an orderly restart was spared. It was not: a test that stops three nodes in mid-upload found all three waiting.

| option | verdict |
|---|---|
| Note only the moment of the empty write | The wait gets rarer, but stays, and each upload costs a sync of the note. Not built. |
| **A placeholder of five random bytes** | Chosen. An upload names an ETag that the bucket was seen to have, and that no other write can bring back. There is no wait, and no note on the disk. |

What may still come after a deletion is a placeholder, which has a segment's name and nothing of the film. The keeper erases it with its next look. A listing passes over it by its size.

## What it does not cover
- **Some stores have no conditional writes, or ignore the header.** Each process tries five such writes before its first upload, and uses none unless all five behave. It then waits as before, but for 16 minutes, since S3 accepts no request 15 minutes after it was signed. That assumes that the store finishes within a minute what it has accepted. To fail `--wait` for good on such a store was rejected, since nothing that the operator can do would end the failure.

`TestADeletionStopsAnUploadThatIsDeliveredHoweverLate` holds real requests back until the deletion has ended, and then delivers them. It runs against SeaweedFS 4.18. No other store was tried.
