# A long cell hid a restriction

- **Found by:** an independent test of imports on a real cluster, by a model.
- **How it showed:** A `release_date` with a future date for each of four countries was ignored, and the film played. With three countries the catalogue was refused. So it was with a `status` of "Taken down after a complaint by the rights holder". `published` with `0.0`, as pandas writes it, was ignored too.
- **Cause:** To spare prose, a cell of over 80 bytes was not searched for dates, nor one of over 48 for states, whatever its heading.
- **Fix:** A longer cell is searched for what is plain: a date in figures outside any URL, and a state in its first two words, under a heading that ends with a state. Shorter cells are judged as before, and the new search only adds refusals. `0.0` and a cross say no.
- **What lost:** To drop the limits. A synopsis that is set on "1 March 2099", a licence's text with "January 2004" and a poster's URL that expires would each refuse a catalogue. And the full reader of dates is quadratic in a cell that has many.
- **Test:** `TestARestrictionIsFoundInACellOfAnyLength`, `TestAFlagThatIsWrittenAsAFractionOrACrossSaysNo`. `TestHarmlessProseAndLinksRefuseNothing` guards the other side.
- **Cost:** A long harmless note with a future date in figures now refuses its catalogue, as a short one always did.
- **Still open:** Long prose with a month's name, or with a state further in: `TestARestrictionInWordsIsFoundInLongProse`.
