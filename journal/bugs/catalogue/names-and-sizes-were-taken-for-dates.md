# Names and sizes were taken for dates

**Found by** an independent test of catalogues, by a model.

**How it showed.** `Top 10 Goals 2027`, or `max_width` with `1920`, refused a catalogue. `wick up --catalog` then did not start after an upgrade.

**Cause.** The fix for other languages read any word between two numbers as a month, and took any heading with "max", "final" or "do" for an end.

**Fix.** An unknown month counts only if the heading speaks of time, or if the heading is unknown and the cell opens as a date. The three words mean an end only beside certain others.

**Test.** `TestNamesAndMeasuresAreNoDates`.

**Cost.** Without every language's months, wick can't tell a date from a name of the same form. The README lists the two errors that remain.
