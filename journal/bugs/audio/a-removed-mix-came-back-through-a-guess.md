# A removed mix of a dub came back through a guess

- **Found by:** an independent test of the fix for [corrected dubs](a-corrected-dub-was-matched-by-its-numbers.md), by a model.
- **How it showed:** A removed language was back on air when its tag was mended or refined (`pt` to `pt-BR`), when an earlier delivery was put back, and after an upgrade with no file changed. That fix caused those. It also left some: untagged mixes, or two of one language, were paired in order though their count had changed, so a removed one played and "français" was Spanish. After a delivery that was too short, French stayed out with the removed German.
- **Cause:** Removals were kept in three forms (by number, by number and digest, and by language), and each path read only some. A match was a guess, and whatever the guess left over counted as new.
- **Fix:** One record and one rule. A dub with a removal has its layout noted in `Plan.Unwanted` (`revise/layout.go`): each mix's tag, the language that viewers were told, whether it was removed, and the removed mixes that the file no longer has. A mix has an heir only where the file leaves no choice. Any other stays out if it may be a removed one, and the import says so (`revise/mixes.go`). An older release's removal is read from the listed recipe or an earlier revision, or counts as one of an unknown language. Older releases carry the new item along and match nothing with it, so it takes no new version.
- **Test:** `TestAMixThatMayBeARemovedOneStaysOut`, the seeded `TestNoDeliveryBringsARemovedMixBackOrMovesALabel`, and the others in `revise/deliveries_test.go`.
- **Cost:** Wanted mixes stay out where nothing tells them from a removed one. If a file with a removal loses its tags and changes its count of mixes, all of it stays out until a better one comes. `track add` refuses such a file. If an older release removed a mix, no later mix of that file comes in unless it is an heir. No note is shown if the import makes no revision.
- **Still open:** Untagged mixes that change places, and a label that hides a tag which nothing recorded. Dropping every such label would undo each correction of a wrong tag at the next delivery, which is far more common. Only comparing the sound could tell, and that was not tried.
