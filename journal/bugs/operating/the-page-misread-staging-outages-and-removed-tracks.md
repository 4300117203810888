# The page misread staging, long outages and removed tracks

**Found by** an independent test of the page in a browser, by a model.

**How it showed.**
- A staged revision showed as "available", with its own map, poster and length.
- Once an outage had outlasted the read lease, the page blamed the live node, and linked to the dead ones. After a reload, nothing needed attention.
- When the sound that was playing was removed and deleted, the player stalled, and said "no such title".
- A small film's map named rows by sizes that it lacks, and a long state was cut off.

**Cause.** The page took the newest revision for the live one, a refusal for silence, and an empty list for good news. It opened a title again only when all of its video was gone.

**Fix.** It shows the live revision, and names the staged one. It says that the majority is lost for as long as its node does, and "not known" where it has no answer. It opens the title again, at the same place, when any track in its playlist is gone.

**Test.** `TestThePageShowsTheLiveRevisionAndNamesTheStagedOne`, `TestAnOutageThatOutlastsTheReadLease` and `TestThePagePlaysOnWhenItsSoundIsRemoved`, in Chromium.
