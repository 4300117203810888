# A doubt about a dub's mix was never lifted

- **Found by:** an independent test of the fix for [removed mixes](a-removed-mix-came-back-through-a-guess.md), by a model. That fix caused it.
- **How it showed:** German was removed. One delivery had French and two untagged mixes, which stayed out. The next had French, Spanish and German, all tagged, and Spanish still stayed out. And a file whose only mix was in doubt stayed out with no note once it had moved.
- **Cause:** A doubt was inherited like a removal. After a move, it was taken for one.
- **Fix:** Only an operator's removal is inherited. Each delivery is asked anew whether a mix may be a removed one. The layout [moves with the file](a-removal-did-not-follow-a-dub-that-moved.md), so a better delivery at the new path is told apart too, and the import repeats its note.
- **Test:** `TestAMixThatWasInDoubtComesInOnceItIsToldApart` and `TestAMixThatIsInDoubtIsNamedAgainWhenItsFileMoves`.
- **What can't be told:** Two untagged mixes, one of them removed, become one. That stays out wherever the file lies, until `track add` asks for it, since it may be either (`TestAWantedMixPlaysOnWhenItsFileDropsAnUntaggedRemovedOne`, expected to fail). Release c0aef7c played it, and so aired the removed one whenever the supplier dropped the other.
