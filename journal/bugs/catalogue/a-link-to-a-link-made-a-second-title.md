# A link to a link made a second title

- **Found by:** an independent test of catalogues, by a model.
- **How it showed:** A library of links into a store outside it had a second link to one of them. That became a title of its own, which played after the first was withdrawn.
- **Cause:** A link was compared only with its final target, which the library did not list.
- **Fix:** A link is a further path to the last listed video on its way. Links that pass through others are followed last, shortest first.
- **Test:** `TestALinkToAListedLinkMakesNoFurtherTitle`.
- **Cost:** None.
- **Titles from before:** The same test then showed that an import called such paths one title while their earlier titles stayed, unnamed. The listing, which knows no titles, now says only that they are listed once, and the import names each further title (`TestAnImportNamesTheOtherTitlesOfAFile`). It deletes none, since viewers may have their URLs.
