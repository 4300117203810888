# A crawler of saved segments had an idle cluster refuse every cold viewer

- **Found by:** an independent test of the core, by a model.
- **How it showed:** One client with no ticket fetched the first two segments of twenty titles a second, all of them saved. 25 of 25 viewers got 503, beside idle slots.
- **Cause:** Two segments in a row booked a whole viewer for 6 s, and nothing learnt that those viewers never came.
- **Fix:** Such a booking is on trial until its client is further on, at least 2 s later. Meanwhile it counts by the share of trials that lately passed.
- **Test:** `TestOnlyThoseWhoPlayOnThroughSavedSegmentsStayBooked`.
- **Cost:** Beside a crawler, a viewer with no ticket in a saved stretch is booked about 4 s late.
- **Rejected:** Booking nobody before the trial has passed. A flood of viewers would then go unseen for its first 4 s.
- **Still open:** The crawler's first trials take 6 s to fail, and the bookings made meanwhile last 6 s more. In the same run, 5 of 25 viewers were still refused. One that takes a ticket for each title is not put on trial.
