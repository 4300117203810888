# A mix that was in doubt stays out for good (open)

- **Found by:** an independent test of the fix for [removed mixes](a-removed-mix-came-back-through-a-guess.md), by a model. That fix brought doubt in, to keep removed mixes off the air.
- **How it shows:** A wanted mix is left out since it may be a removed one. It stays out when its file moves, though the import's note advised a file of its own. It also stays out when a later delivery tags every mix.
- **Cause:** `noteCorrection` notes the content of a track in doubt as it does a removed one's, and `wasRenamed` goes by that. `succession.next` hands the doubt to the mix's heir, and never weighs it again.
- **Fixed so far:** The note and the manual now name `track add`, which works.
- **Why it is open:** No fix was built. Without the noted content, a mere rename would air a mix that may be the removed one. And `mayBeRemoved` trusts an heir, which it must not do for the heir of a mix in doubt, so it can't simply be asked again.
- **Test:** `TestAMixThatWasInDoubtComesInOnceItIsToldApart`, expected to fail, and `TestAMixThatIsInDoubtComesInAsItsNoteAdvises`.
