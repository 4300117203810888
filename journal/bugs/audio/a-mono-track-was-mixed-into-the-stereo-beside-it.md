# A mono track was mixed into the stereo beside it

- **Found by:** an independent test of clients, by a model.
- **How it showed:** Compressed mono streams titled `English L`, `English R` and `Spanish mono` became one track, with the Spanish in both ears and no note.
- **Cause:** A decoder labels any mono stream as a centre, and pieces with labels were joined whatever their titles said.
- **Fix:** A mono stream before or after a bare left and right is their centre only if its title says so, or if the container labelled the sides and it has no name of its own. Only new plans change.
- **Test:** `TestAMonoTrackIsNoCentreOfTheStereoBesideIt`.
- **Cost:** A centre titled `Dialogue` beside only `L` and `R` is now a track of its own, as it was in PCM. Beside surrounds or an LFE it is still the centre, since such a mix would not lack one.
- **Found next, by an independent test of this fix:** A centre titled `Mitte`, `Ctr` or `Center (dialogue)` left the default track too, with no word. Such titles now count as the centre, and the import names any other mono stream that it sets apart so (`TestAnImportSaysThatAMonoTrackMayBeACentre`).
- **And then:** That took `Commentary from Comedy Central` for a centre. Such a word now counts only at the end of a title or before a remark in brackets, and `Central` only as the whole title.
