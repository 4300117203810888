# One import restricted a new file and aired it under a listed id

- **Found by:** an independent test of imports on a real cluster, by a model.
- **How it showed:** A catalogue had the row that `wick catalog scan` makes for a new file, and an operator's row that gave the same file to an embargoed or withdrawn title. The scan's row became a title, and played: 10 times of 10.
- **Cause:** A listed row asked only the ledger who has its file. The other row was committed with it, or at the import's end. [An earlier fix](an-import-embargoed-a-film-and-aired-it.md) covered only a title that had the file already.
- **Fix:** It also asks which of the import's own rows name its place, and judges their titles as they will be. It is passed over if one of them will keep the file from viewers in a way that it would not.
- **What lost:** To pass it over whatever the other title is. Catalogues that give one sample file many titles often have one that is named after the file. For the same reason, a row whose name an operator wrote still gets its title.
- **Test:** `TestTheImportThatGivesARestrictedTitleItsFileAirsThatUnderNoListedID`. `TestOneImportGivesANewFileSeveralTitlesThatAnOperatorMeant` guards the other side.
- **Still open:** A new copy at another place is known only once both are read. See [copies that arrive together](copies-that-arrive-together.md).
