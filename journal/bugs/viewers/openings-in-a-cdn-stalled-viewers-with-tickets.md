# Openings in a CDN stalled viewers who kept their tickets

- **Found by:** an independent rerun of earlier bugs, by a model.
- **How it showed:** A cache held the first minute of 60 titles, and 60 viewers came to 12 slots. The 8 who were watching stalled for 9% of their time.
- **Cause:** There were two. A viewer's first request after the opening was taken for a start, so it seemed to hold nothing ever after, and went before those who ran dry. And such viewers could book 120% of the slots, since no buffer had shrunk yet.
- **Fix:** A playhead begins at the viewer's playlist, if its first request is where playing the saved opening would have led. While most bookings are for later, [only 90% may be booked](../../overbooking.md).
- **Tests:** `TestAViewerWhoComesFromACDNsOpeningIsNoStart` and `TestViewersWhoComeFromACDNsOpeningsAndStayStallNobody`. In the same run on real nodes, none of the 8 stalls, and the newcomers do for 0.3%. All 60 still get in, since that run's cache also pretends to hold segments of 360p that were never made.
- **Cost:** In the model, 67% of such a flood are refused, where 60% were.
- **The opposite mistake:** Each viewer of a premiere booked a whole stream while a CDN served its opening, so 300 took 136 slots. They now book only their share. See `TestAPremiereWhoseOpeningACDNHoldsBooksOnlyWhatItShares`.

## Still open
A later rerun on version 10 looked like a regression, since all 8 stalled again. But version 9 had passed only because the run ends after 190 s, when a watcher had 2 s of buffer left.

| the cache holds | version | refused, of 60 | slots needed | the 8 stall for | newcomers stall for |
|---|---|---|---|---|---|
| every rung's opening, though wick has saved only 1080p's | 9 | 0 | 123% | 0 s | 0.3 to 0.4% |
| the same | 10 | 0 | 130% | 8 to 9 s | 0.9 to 1.0% |
| only what wick has saved | 9 | 22 | | 0 s | 0 |
| the same | 10 | 24 | | 0 s | 0 |

The first two rows had two and three runs, and the others one. The difference between the versions is one more viewer of 1080p. A viewer of an unsaved opening who asks for no segment looks like one who never played. Pruning can now leave a CDN with such openings, so this is a known issue.
