# A staged change of tracks was said to be live

- **Found by:** an independent test of staging, by a model.
- **How it showed:** `wick catalog track remove` on a staged title said that new viewers get the new revision. They kept the live one, with the track. `add` and `set` said the same.
- **Cause:** The command printed one sentence for every title. The note that the change is staged went to standard error.
- **Fix:** For a staged change, it says that viewers don't get it until it is promoted.
- **Test:** `TestAChangeOfTracksSaysWhetherViewersGetIt`.
