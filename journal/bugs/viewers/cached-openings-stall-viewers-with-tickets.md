# Openings in a CDN stall viewers, though all keep their tickets

- **Found by:** a rerun of an earlier case, by a model.
- **How it showed:** 60 viewers came to 12 slots, for titles whose first minute a cache held. All were let in, and the 8 who had been watching stalled for 9% of their time. The newcomers hardly stalled.
- **Cause:** By reading, there are two. Admission books more than all slots while buffers are ample, and counts on viewers leaving. And a viewer who comes from behind the cache is taken for a start with nothing buffered, so it ranks with those who are running dry.
- **Fix:** None. Booking an opening without the discount for viewers who leave brought the stalls only to 7%, and was taken back.
- **Test:** `TestAViewerWhoComesFromACDNsOpeningIsNoStart` shows the second cause, and is expected to fail.
- **Cost:** None.
- **Rejected on paper:** Working the buffer out from the ticket's age. Behind a balancer, a short seek would then pass for a full buffer, and be late.
