# Soft telecine lost its last picture

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** A title had 199 of 200 pictures.
- **Cause:** The time of the last picture was worked out with the container's step, which is that of a field.
- **Fix:** The decoder's delay is read from the pictures' own times.
- **Test:** `TestSoftTelecineKeepsItsLastPicture`.
- **Cost:** None.
