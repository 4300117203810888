# A deletion left every version in the bucket, and the mock agreed

**Found by** a model that ran wick against a bucket which answers as AWS and Google are recorded to.

**How it showed.** `wick catalog delete --wait` succeeded while the bucket kept every version of the title's segments.

**Cause.** If the keys could not list versions, wick wrote a probe, and took a reply with no version id as proof that the bucket had none. The tests' mock named the version "null" once versioning was suspended. LocalStack's recordings from AWS (`test_put_object_on_suspended_bucket`) show that a PUT then names none, and only a GET does. On Google the listing failed in minio-go, which stops at a tag that it does not know, and a write names a generation and no version id.

**Fix.** The probe takes the version from its read. `bucket.ListVersions` reads both dialects, with the tags from Google's reference of the XML API, and deletes a generation by its own parameter. Only a refusal can lead to the probe: a listing that fails in any other way proves nothing.

Google can be asked for Amazon's dialect by a header. One project's notes report that it refuses an `x-goog-` header beside an AWS signature, so wick does not rely on that.

**Test.** `TestAnErasureLeavesNoVersionOrSaysSo` and `TestVersionsAreListedToTheEndInEitherDialect`. Neither has run against the real services.

## A guessed region was kept
The client keeps a bucket's region for good. If the request that should have found it got a 503, wick answered with `AWS_REGION`. It now gives no answer unless the store has given one. That is `TestABucketIsFoundInItsRegionAfterAFailure`.
