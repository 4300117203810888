# A lasting failure was never reported

- **Found by:** an independent test of the manual, by a model. A review found the decoder.
- **How it showed:** A signed URL expired, a page replaced a film, or a film always crashed its decoder. Viewers got 503 without end, and no `title.broken` was sent. The API called the title broken from the first failure, and still did once it was mended, so `wick warm --wait` failed.
- **Cause:** Only errors on a list reached the ledger, which webhooks read. The API added whatever the queue had lately failed at.
- **Fix:** A node [times each failure](../../judging-sources.md), and records it once it has lasted a minute for other members too. Until then the API says `degraded`. `wick warm --wait` gives a broken title 5 s, in which the cluster checks it again.
- **Test:** `TestASourceIsJudgedByHowLongItFailsAndForWhom`, `TestWorkThatViewersGaveUpOnIsTriedAgain`, `TestAnExpiredURLBreaksItsTitleOnceItHasLasted`.
- **Cost:** A few small reads every 5 s for each failing title, and one idle encode when the failure ends. A hung decoder takes up to eight minutes to be reported, since each member's try runs to its time limit.
