# Openings in a CDN stalled viewers who kept their tickets

- **Found by:** an independent rerun of earlier bugs, by a model.
- **How it showed:** A cache held the first minute of 60 titles, and 60 viewers came to 12 slots. The 8 who were watching stalled for 9% of their time.
- **Cause:** There were two. A viewer's first request after the opening was taken for a start, so it seemed to hold nothing ever after, and went before those who ran dry. And such viewers could book 120% of the slots, since no buffer had shrunk yet.
- **Fix:** A playhead begins at the viewer's playlist, if its first request is where playing the saved opening would have led. While most bookings are for later, [only 90% may be booked](../overbooking.md).
- **Tests:** `TestAViewerWhoComesFromACDNsOpeningIsNoStart` and `TestViewersWhoComeFromACDNsOpeningsAndStayStallNobody`. In the same run on real nodes, none of the 8 stalls, and the newcomers do for 0.3%. All 60 still get in, since that run's cache also pretends to hold segments of 360p that were never made.
- **Cost:** In the model, 67% of such a flood are refused, where 60% were.
- **The opposite mistake:** Each viewer of a premiere booked a whole stream while a CDN served its opening, so 300 took 136 slots. They now book only their share. See `TestAPremiereWhoseOpeningACDNHoldsBooksOnlyWhatItShares`.
