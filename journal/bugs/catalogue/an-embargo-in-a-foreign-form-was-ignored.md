# An embargo in a foreign form was ignored

- **Found by:** an independent test of imports, by a model.
- **How it showed:** Films aired though a column had `1. März 2029`, `2029. 03. 01.`, `20290301` under `Sperrfrist`, or a time later today in PST.
- **Cause:** wick knew only English months, ASCII digits and numeric zones.
- **Fix:** Any word between a day and a year may be a month. An unknown month or zone is read as the latest that it could be.
- **Test:** `TestAnEmbargoIsFoundInAnyLanguageAndZone`.
- **Cost:** A date of this year whose month wick does not know refuses the catalogue, though it may have passed.
