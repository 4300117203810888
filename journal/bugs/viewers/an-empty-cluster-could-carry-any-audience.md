# An empty cluster could carry any audience

**Found by** a run of the README's commands on a few short films.

**How it showed.** `wick status` said that the cluster could carry as many viewers as its network, "since nearly all is saved". Nearly nothing was.

**Cause.** The forecast looked at twenty moments of a rising audience. With millions of viewers, a small catalogue was all made before the first of them, so the search found no work at all.

**Fix.** It looks back as far as the first viewer. Six films of 12 s on four slots now give 1,704 viewers, where they gave ten million.

**Test.** `TestASmallCatalogueThatIsUnsavedCarriesFewViewers`.
