# One hung prefix stopped the titles below the others

**Found by** an independent test of the fixes to sources, by a model.

**How it showed.** While the mount of the first `--source-prefix` hung, a token's titles below the second got 503. Confining every read brought this in.

**Cause.** Each read resolved the links of every prefix, in their order.

**Fix.** The prefixes that the path lies below by name are tried first.

**Test.** `TestAReadTouchesNoOtherPrefixWhoseMountMayHang`.

**Cost.** None.
