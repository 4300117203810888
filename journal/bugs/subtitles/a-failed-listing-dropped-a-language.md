# A failed listing dropped a language

- **Found by:** an independent test of the connectors, by a model.
- **How it showed:** One reply to the listing of `Subs/French/` was cut off. The import gave no note, and the title had no French. With `--replace`, that took the place of a good revision, and the node remembered the plan.
- **Cause:** The error was dropped, since the name might be no folder.
- **Fix:** Every listing goes through one function, which keeps its faults. One that may pass fails the probe, and a lasting one is named. A plan that lacks a file which the store refused is not remembered.
- **Test:** `TestSidecarsInABucket`, `TestAPlanThatLacksARefusedSidecarIsNotRemembered`.
- **Cost:** An import fails where it went on.
