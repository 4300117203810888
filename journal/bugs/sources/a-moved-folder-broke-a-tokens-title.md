# A folder that moved behind a link broke a token's title

- **Found by:** an independent test of media, by a model. This round's [confinement of later reads](a-link-was-followed-after-the-import.md) had caused it.
- **How it showed:** A folder moved to another disk, and a link was left. Its titles gave 500, even though that disk was a `--source-prefix` too. The admin's `--replace` said "unchanged", and left them broken.
- **Cause:** Reads knew only the prefixes of the day of the import, and the admin's import kept those for as long as the path was the same.
- **Fix:** A read may also go below the node's present prefixes, from which the token could import anyway. The admin's `--replace` drops a record's prefixes if they cut the title off from a file that is still the same. A plain import never does, or a nightly one would approve any link that a token's owner had swapped in.
- **Found next,** by an independent test of clients, by a model: Only the film was tried, so a title whose `Subs` folder had moved stayed broken. And any error of that one read, such as a passing 404, dropped the prefixes. Now the title's own sidecars are tried too, and only a link or a redirect that leads out counts.
- **Tests:** `TestFolderMayMoveBehindALinkToAnotherPrefixOrWithTheAdminsConsent`, `TestTheAdminFreesATitleWhoseOwnSubtitlesMovedBehindALink`, `TestOnlyAWayOutOfItsPrefixesFreesATitle`.
- **Cost:** The admin's `--replace` reads one more byte of each file of a token's title.
