# A request that waits outlives its key

- **Found by:** an independent review of the design, on the running system, by a model.
- **How it showed:** A signed request waited for a slow source while its key was revoked, and then got a cacheable 200. One that waited across a new expiry got a year's `max-age`. Either could refill a CDN that had just been purged.
- **Cause:** The check after the wait repeated only a part of the first one. No check followed the wait for admission, and a key was not checked again after the barrier for an unknown title.
- **Fix:** One function gives the permission and its expiry, and runs after each of those waits.
- **Test:** `TestARequestThatWaitedIsAnsweredAsAFreshOne` crosses six takedowns with three waits.
- **Cost:** A segment's signature is checked twice. A URL that expires during the wait now gets 403.
