# After a machine's power cut, new segments were saved on one host

**Found by** an independent test of the core, by a model.

**How it showed.** Up to 7 of 60 new segments had both copies on the other host.

**Cause.** A power cut closes no connection. Each one in the pool cost one `PUT`, after which the node counted as tried.

**Fix.** A request that fails on a pooled connection is made again, unless it is a `POST`.

**Test.** `TestAPutOutlivesAPooledConnectionThatHasDied`.

**Cost.** None measured.
