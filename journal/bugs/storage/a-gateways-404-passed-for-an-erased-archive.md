# A gateway's 404 passed for an erased archive

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** A proxy before the store answered some requests with a plain 404. `delete --wait` said that the last copy was gone, and an earlier folder of the archive kept the title.
- **Cause:** The S3 client calls any 404 without XML `NoSuchBucket`, and a folder in a missing bucket counts as clean.
- **Fix:** Only an answer in the store's own XML proves that a bucket is gone.
- **Test:** `TestAGatewaysOwn404DoesNotCountAsAnErasure`.
- **Cost:** One more request when a bucket gives 404.
