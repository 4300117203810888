# Status said nothing when an earlier location of the archive failed

**Found by** a model, as a lead with no test.

**How it showed.** After `--archive` is changed or dropped, the old location can refuse every read, and status showed no fault.

**Cause.** Only the folder that a node writes to was probed.

**Fix.** A read that an earlier folder fails, and no other answers, is told of in status for ten minutes, or until that folder answers. The scrubber makes such reads without any viewer. A probe would not do, since it would complain for ever of a bucket that was retired on purpose. Nor would the present location's fault, which stops eviction.

**Test.** `TestArchive`, in "status names an earlier location".

**Cost.** A field in a node's report, which 0.3 passes over.
