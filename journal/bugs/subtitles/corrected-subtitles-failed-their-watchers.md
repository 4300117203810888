# Corrected subtitles failed their watchers

- **Found by:** a week's use by the manual, by a model.
- **How it showed:** A subtitle file was mended and imported with `--replace`, as the manual says. A watcher got 500 for 58 of its remaining 59 segments.
- **Cause:** A segment is cut from the file when it is first asked for, and nothing keeps the old cues.
- **Fix:** If a segment of subtitles fails, and the live revision has replaced its track with one of the same labels and timeline, the origin redirects to that. No cache keeps the redirect, so no URL's bytes change.
- **Test:** `TestAWatcherIsLedToTheCorrectedSubtitles`.
- **Cost:** Each such segment is still tried first, and the status lists it as failing.
- **Still open:** Between the edit and the end of the import there is no corrected track. With `--stage` that lasts until the promotion. `TestSubtitlesPlayBetweenTheirEditAndItsImport` is expected to fail. An overwritten dub fails its watchers in the same way, and gets no redirect, since its init segment may differ.

These would close the gap. None was built.

| option | why not |
|---|---|
| Keep the cues in the recipe | At about 30 kB a track, ten languages of 200,000 titles would put 60 GB in every ledger. |
| Cut the segment from the edited file | It would air text that nobody has imported, or that is only staged. |
| Keep the text in a node's memory | Only the nodes that have cut a segment have it, and only until they restart. |
| Save each file's cues at its import, as a copy that repair, the archive and workers know | This is the right one. It needs a new kind of record in all of those, and a pass over every existing title. |
