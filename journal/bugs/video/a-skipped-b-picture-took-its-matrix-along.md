# A skipped B-picture took its matrix along

- **Found by:** a review of the code, by a model, which then edited a master to show it.
- **How it showed:** The lite rung had 36 dB where it should have had 50. Any other rung differed after a seek.
- **Cause:** A B-picture of MPEG-2 may load a quantizer matrix that later pictures use, and it was kept from the decoder.
- **Fix:** Such a picture always goes to the decoder.
- **Test:** `TestAMatrixThatABPictureLoadsHoldsForLaterPictures`
- **Cost:** Recipe 7.
