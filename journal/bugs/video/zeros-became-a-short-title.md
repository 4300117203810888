# A file with zeros in it became a short or frozen title

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** An MPEG-TS whose second half was zeros became a title of half the length, with no word.
- **Cause:** A demuxer passes over zeros in silence, and only containers that state a length were checked.
- **Fix:** The scan notes blank packets, and pauses over which the file holds only zeros. At the end they refuse the file, and in the middle they are named.
- **Test:** `TestZerosInPlaceOfTheFilmAreRefusedAtItsEndAndNamedInItsMiddle`.
- **Cost:** A large file whose samples show zeros or damage is read through.
