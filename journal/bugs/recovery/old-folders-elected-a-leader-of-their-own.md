# Old folders elected a leader of their own

- **Found by:** an independent test of consensus, and a check of clients' records, by models.
- **How it showed:** Three founders of seven nodes started on copies from before the cluster grew. They denied confirmed titles and played a withdrawn one. After a cut, all seven were ready with two ledgers.
- **Cause:** A roll call counted by the membership in the folder alone. A node with a leader never asked a caller for a newer one. And both sides used the same terms, so their logs seemed to match.
- **Fix:**
  - Nodes that the cluster file names, with higher ids than the log ever knew, are called too, and count toward the majority that a roll call needs.
  - A roll call ends no sooner than 1.5 s after the start, by when a running leader has called.
  - Two nodes trade no vote, roll call or first append until they have the same membership. The older one asks.
  - A newer membership is taken at once only if it differs by one voter at most. Otherwise the node first copies a whole snapshot.
  - A node has diverged if it committed past that membership's index or term without it, or if its last 16 committed entries differ from a member's. It marks its folder, keeps everything, tells its side, and serves no more.
- **Why it is safe:** The first three rules only withhold votes and verdicts. A node that waits for a snapshot is silent, so a log from the stale side never counts as the best, whatever its term. The snapshot holds the newer membership, and so all that the node had acknowledged before it.
- **What can't be fixed:** If the cluster file is as old as the folders, and the later members are silent, the founders hold exactly the bytes of a true cluster of three after a power cut. That cluster must start, so these do too. The split ends when they hear a later member.
- **A gap in the first fix:** see [a brief split was overwritten](a-brief-split-was-overwritten.md).
- **Test:** `TestFoundersOnOldFoldersWaitForTheNodesThatTheFileNames`, `TestASplitEndsWithTheOlderSideKeepingWhatItHas`, `TestEqualIndexAndTermJoinNoTwoLogs`.
- **Cost:** A whole cluster starts about 1.2 s later. A node that missed two changes of voters copies the whole ledger. A cluster file that lists nodes which were never added can hold up a start, and the log says so. A membership has three more fields, which 0.3 ignores.
- **Rejected by reasoning:** Random leaps of the term make a match unlikely, not impossible, and give the stale side the better log half of the time.
