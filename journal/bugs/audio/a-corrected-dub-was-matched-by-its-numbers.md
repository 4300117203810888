# A corrected dub's tracks were matched by their numbers

- **Found by:** an independent test of tracks, by a model.
- **How it showed:** One file had French and German, and German was removed. Once the file's French became 5.1, German was back on air. With labels in place of the removal, "Deutsch" played French. `track add` of a file whose languages had changed places swapped their names, and one that gained a 5.1 lost its labels.
- **Cause:** A track was known by its number in its file, which any new track shifts. The file's languages were never compared.
- **Fix:** When a dub's content changes, each old mix gets an heir among the new ones, for both `--replace` and `track add` (`revise/mixes.go`). Mixes keep their places unless their count or their languages say otherwise. Then they go by language and role, and alike ones keep their order. Recipe 9 records what the file said, since a removed track has no labels left and an operator's may differ. A removed mix with no heir is noted by its language, so it stays out if it returns.
- **Since:** That fix [let removed languages back in other ways](a-removed-mix-came-back-through-a-guess.md), and its rule was replaced.
- **Twins:** A dub that was removed whole came back in part if it gained tracks. An added track outlived its file if the corrected one had fewer. `track add` matched a subtitle file's languages by their order.
- **Test:** `TestACorrectedDubsMixesKeepTheirOwnLabelsAndRemovals`, `TestADubThatWasRemovedWholeStaysOutThoughItGainsTracks` and `TestACorrectedDubThatWasMissingOnceKeepsOnlyItsRemovalOut`.
- **Cost:** Where nothing tells a new mix from a removed one, both stay out. That is so if the file has no tags, or was imported before recipe 9, and its count of mixes changes. Give the new mix a file of its own.
- **What can't be told:** A file from before recipe 9 changes the tag of a labelled mix, and keeps its count. The labels stay, since the operator may have set them to overrule that very tag.
