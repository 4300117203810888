# A cinema package had a colour cast

- **Found by:** a check of studios' masters, by a model.
- **How it showed:** Red (230, 0, 0) showed as (247, 20, 0).
- **Cause:** FFmpeg's scaler makes BT.601 of XYZ, and wick took that for BT.709.
- **Fix:** The import says so in the recipe, and the picture is converted.
- **Test:** `TestCinemaPackageKeepsItsColours`.
- **Cost:** A conversion of each picture.
