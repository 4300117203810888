# A mix of 5.1 with "Language" in its titles lost its dialogue

- **Found by:** an independent test of recipe 8, by a model.
- **How it showed:** Six mono streams titled "Original Language 1" to "Original Language 6" became six tracks. The default was the left channel alone.
- **Cause:** Any number after that word counted languages. The rest of the title was then passed over, so "Translation 1 French" was also mixed with "Translation 1 German".
- **Fix:** The word must begin the title, and the other words still count. A number counts channels if six mono streams sound like 5.1.
- **Test:** `TestTheWordLanguageSplitsNoMixOf5point1` and `TestLanguagesWithOneNumberAreToldApartByTheirOtherWords`.
- **Cost:** Six numbered languages whose fourth is unused are mixed, as under recipe 7. The import says so.
