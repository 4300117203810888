# Viewers who all resumed at one moment passed for a crowd

- **Found by:** the author of [an earlier fix](resumes-passed-for-a-crowd.md), which left it open.
- **How it showed:** 300 viewers came to one unsaved title at once, each to a place of its own. Between 145 and 300 were let in, where 96 fit.
- **Cause:** All were judged before any had shown its place. Those who began apart also only made the crowd smaller, though each costs a whole stream.
- **Fix:** Only as many go in as would do no harm apart, and the rest wait until four have begun. The share of a crowd that begins apart pays in full. One who asks for nothing counts as sharing, since a CDN hides just those.
- **Test:** `TestViewersWhoAllComeBeforeAnyHasResumedAreNoCrowd`.
- **Cost:** In a premiere's first second, viewers may wait up to 0.5 s longer at `master.m3u8`.
- **Rejected:** Refusing those whose wait ends with no answer. That would refuse the beginning of every premiere behind a CDN.
- **Still open:** Players that take longer than that wait to ask for a segment still pass for a crowd.
