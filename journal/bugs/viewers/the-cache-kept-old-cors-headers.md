# The shipped cache kept CORS headers from before a change of `allow-origin`

- **Found by:** an independent test of the front, by a model.
- **How it showed:** After a site was added, cached segments still had `Access-Control-Allow-Origin: *`, which browsers refuse to a player with cookies. After it was removed, they still granted it credentials.
- **Cause:** nginx took only a hit's lifetime from the reply that allowed it, and served the stored CORS headers.
- **Fix:** A hit takes those headers, and whether it varies by `Origin`, from that reply too, which is now kept for each `Origin`. To put the answer in the cache's key would have emptied the cache at each change. The edge function had the same fault, and now gets the sites with each approval.
- **Test:** `TestWhatIsKeptFollowsAChangeOfTheAllowedSites`, `TestTheEdgeFollowsAChangeOfTheAllowedSites`.
- **Cost:** The cache asks a node once a second for each site that plays a track, and no longer once for all.
