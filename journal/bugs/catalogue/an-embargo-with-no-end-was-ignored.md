# An embargo with no end was ignored

**Found by** an independent test of catalogues, by a model.

**How it showed.** A film played though its row had `embargo_until` with `9999-12-31`, `takedown` with `worldwide`, or a past `inactive_since`.

**Cause.** The fix that let harmless cells pass took "never", "worldwide" and the year 9999 for "no" under any heading. It also ignored the words beside a past date.

**Fix.** The heading decides. "For ever" is harmless only as an expiry or a scope, and "never" restricts where playing would begin. A past embargo is harmless only if its cell has nothing but the date.

**Test.** `TestARestrictionWithNoEndIsFound`.

**Cost.** A past embargo with a remark, or with a zone that wick does not know, refuses the catalogue.
