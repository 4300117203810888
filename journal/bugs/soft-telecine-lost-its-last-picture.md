# Soft telecine lost its last picture

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** A title had 199 of 200 pictures.
- **Cause:** The time of the last picture was worked out with the container's step, which is that of a field.
- **Fix:** It is worked out again once the film's rate is known.
- **Test:** `TestSoftTelecineKeepsItsLastPicture`.
- **Cost:** None.
