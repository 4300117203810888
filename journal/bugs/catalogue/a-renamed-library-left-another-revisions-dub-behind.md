# A renamed library left another revision's dub behind

- **Found by:** an independent test of imports, by a model.
- **How it showed:** A live and a staged revision had copies of one master in two folders, each with its own dub. The library was renamed, and every import of it succeeded. One of the dubs then gave 503.
- **Cause:** The first row moved both masters, since they have one digest, but only the dub beside its own. The second row found that its master had not moved, and looked no further.
- **Fix:** When a row's master has moved, any further file that is gone is also sought where the same renaming would put it.
- **Test:** `TestEachRevisionsDubFollowsARenamedLibrary`.
- **Cost:** One more look at each such file, in an import that moves its title.
