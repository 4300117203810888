# The shipped cache gave a playlist another site's CORS headers

- **Found by:** an independent test of clients, by a model.
- **How it showed:** With `--allow-origin`, 10 of 10 playlists reached a second site with the first asker's `Access-Control-Allow-Origin`, which a browser rejects.
- **Cause:** Playlists had two `Vary` lines, and nginx before 1.23 heeds only the last.
- **Fix:** One line names both headers. No other reply has two.
- **Test:** `TestEachSiteGetsItsOwnHeadersOnAKeptPlaylist`.
- **Cost:** None. What a cache already holds stays wrong until it is emptied.
