# The page lost track of the title that it played

- **Found by:** an independent test of the page, by a model.
- **How it showed:** A withdrawn or deleted title played on unmarked, "Can't play" outlasted a release, and an old cut played under the new one's map. A click during a change of quality played the wrong position. A source of 240 lines was offered as 1080p, 5.1 could not be chosen again, and with no way to the CDN the menus were missing without a word.
- **Cause:** The map read the title's state and revision five times a second, and used neither. A 404 was taken for final. A position that is set before a video has metadata outlasts its source, and the map's click set it behind the player's back. The menu of qualities was fixed, and that of sound listed only hls.js's present group. The request for hls.js had no time limit.
- **Fix:** The map hands each answer to the player, which starts again if the title has stopped or has a later revision. Seeks go through the player. Both menus come from the playlist. After 5 s without hls.js the browser's own HLS plays, and the page says why it has no menus.
- **Test:** `TestThePageFollowsItsTitle`, `TestClicksAndFaultsWhileATitleLoads` and `TestMenusOfASmallFilmWithSurround`.
- **Cost:** The menus still need the CDN (`TestThePageHasItsMenusWithoutTheCDN`). To do without it, the binary would have to hold a copy of hls.js. No attempt was made: nothing fetched is committed, and hls.js is published through npm, which a Go build does not read.
