# A profile passes over a staged title

- **Found by:** an independent test of earlier leads, by a model.
- **How it showed:** `wick profile set` succeeded with no word of a title whose live revision kept the old ladder. No count showed it.
- **Cause:** Only the newest revision was looked at.
- **Fix:** The live one counts as outdated too, and the command names its title and fails. It can't change that revision, since a new one always comes after the staged one.
- **Test:** `TestAProfileNamesTheLiveRevisionsThatItCannotReach`.
- **Cost:** The command exits with 1 where it used to succeed.
