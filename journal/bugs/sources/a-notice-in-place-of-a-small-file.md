# A notice in place of a small file broke its title

- **Found by:** the review of [the rule for sources](../../judging-sources.md), by a model.
- **How it showed:** A server briefly sent "Back soon" for a file of subtitles. The title was broken at once, and the track gave 500 for 30 s.
- **Cause:** A notice was known only by being far shorter than the file.
- **Fix:** A short text from a server is a notice too if it has no cue's time or markup. Such a failure may pass, and breaks the title after a minute. An edit that has cues still breaks it at once.
- **Test:** `TestANoticeInPlaceOfASmallFileBreaksNoTitle` and `TestANoticeInPlaceOfASidecarMayPass`.
- **Cost:** A file on a server that was really emptied is reported a minute later.
