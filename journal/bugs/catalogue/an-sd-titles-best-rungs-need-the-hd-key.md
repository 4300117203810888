# An SD title's best rungs need the HD key

- **Found by:** an independent test of the viewers' side, by a model.
- **How it showed:** A PAL title's two rungs of 576 lines were encrypted with the HD key, so a licence for SD could not play them.
- **Cause:** A rung was classed by its name, and one that is not enlarged is still called 720p or 1080p.
- **Fix:** A set of keys that is made from version 7 on classes by the picture too, under another tag. Older sets stay as they are, since no URL's bytes may change.
- **Test:** `TestNewKeysClassARungByItsPicture`.
- **Cost:** A title that is protected already changes only when it gets new keys. An encrypted media playlist now reads its track's recipe.
