# Painted captions were out of order, and a backspace did nothing

- **Found by:** an independent test of recipe 8, by a model.
- **How it showed:** A row that was painted as "No." on the right, and then "Ye" and "s." on the left, read "Ye No.s.". A live caption kept each letter that its writer took back.
- **Cause:** wick sent a row to FFmpeg again after each phrase, which left the cursor at the row's end. FFmpeg has no backspace, and blanks a row around any word that is painted over it.
- **Fix:** Recipe 8 keeps the screen itself, as a grid of cells. Every letter and 120 random captions were compared with recipe 7. They differed only in braces, which had been lost, and in rows that were painted twice.
- **Test:** `TestCaptionsEndAsATelevisionShowsThem`.
- **Cost:** Older recipes still need the code that goes through FFmpeg.
