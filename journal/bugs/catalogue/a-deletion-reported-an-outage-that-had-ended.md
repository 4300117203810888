# A deletion reported an outage that had ended

**Found by** a model, which left a note of one line and no script. The four causes come from a model's reading, so which of them it met is not known.

**How it showed.** `wick catalog delete --wait` failed, and blamed a bucket that worked again.

**Cause.** The wait ended on the last failure that was noted, however old.

| the failure was | fix |
|---|---|
| that of a try which began before a repeat of the command, and ended after it | Each request changes a number in the ledger, and a failure counts only if its try began with the present one. |
| from before a long wait for a node that was down | Such a failure is marked as early. The wait goes on, and another try follows as soon as every node is clear. |
| the node's last probe of an archive that the ledger does not list yet | The node probes again before it gives that as the last word. |
| from before a repeat with `--old-revisions`, which found no revision and sent nothing | It repeats the deletion of one. |

**A twin, and worse.** That repeat also looked for no revision among the remains, and said that the last copy was gone. It now looks for every deleted revision of its titles.

**Test.** `deleting_test.go` in `operate/admin`, `TestARepeatedDeletionOfOldRevisionsLooksAgainAndSaysWhatIsLeft`, and "a failure says when its try began" in `TestArchive`.

**Cost.** While the bucket fails, `--wait` may take two tries to say so. The first fix holds from cluster version 4. An outage that ends during the last try is still reported.
