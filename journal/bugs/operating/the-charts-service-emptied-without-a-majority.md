# The chart's Service emptied when the majority was lost

- **How it showed:** Every member fails `/readyz` 1.3 s after a lost majority, and Kubernetes then takes all of them out, after about 6 s. The other 24 s of the read lease, or all of a longer one, served nobody. The shipped front has no such gap, since it falls back to nodes that are only leased.
- **Fix:** The probe asks `/readyz?for=saved`, which forgives one reason, that no coordinator is in reach, and only while the node holds its lease.
- **Its price:** A Service has one level where the front has three. A member that is cut off from its peers, but not from the ingress, keeps its viewers for the lease and not for 6 s. It can't tell that case from a lost majority.
- **Test:** `TestTheChartsServiceKeepsANodeThatStillServesWithoutAMajority`, which asks the template's probe of a simulated cluster. No real Service has been tried.

| option, not built | against |
|---|---|
| `publishNotReadyAddresses` | Viewers would go to members that are starting, stopping or dead, in every rolling update. |
| Ready whenever the lease is held | A member that is degraded, lagging or being removed holds one too. |
| Stay ready after the lease, to give viewers a retry hint | A cut-off member would then never leave the Service, and would count in the disruption budget for good. |
