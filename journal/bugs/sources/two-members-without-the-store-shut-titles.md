# Two members without the store shut titles that a third could read

- **Found by:** an independent test of recent fixes, by a model.
- **How it showed:** A store fell silent for two nodes of three, on three hosts. At the third, 3 of 10 titles started only after 14 to 16 s.
- **Cause:** A job that waited for its source got [one more try](a-host-without-the-store-shut-titles.md). If that waited too, the title counted as unreadable.
- **Fix:** While all its leases wait, a job gets a third, on a host that has not tried if there is one. In the same trial every title then started within 3.8 s. Two were refused once, since each try takes a second.
- **Test:** `TestTwoHostsWithoutTheStoreShutNoTitleThatAThirdCanRead`.
- **Cost:** While a store is silent for all, each awaited segment holds three waiting encoders in place of two, and no slot.
- **Still open:** No fourth member tries. Trying every host would cost an encoder on each, for every awaited segment of a store that is simply down.
