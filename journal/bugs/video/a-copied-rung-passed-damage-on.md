# A copied rung passed damage on

- **Found by:** a review of the journal and the manual, by a model.
- **How it showed:** Damage between the ten points that an import decodes reached players through the rung `source`.
- **Cause:** Only a decode finds damage inside a picture, and a copy has none.
- **Fix:** The import decodes a master before it makes a rung of it, and encodes a damaged one instead. It stops after 33 minutes of 1080p where a profile asks for `source`, and after 20 s for the standard ladder.
- **Test:** `TestAMasterWithDamageBetweenItsGlimpsesIsNoRung`. `TestALongMasterWithLateDamageIsNoRung` shows what is left.
- **Cost:** That decode, and a second read of its part of the file. A whole film would take about fifteen times as long to import, and could pass the import's limit of 30 minutes. A check as each segment is copied could only refuse it, since an encode does not fit the rung's init segment.
