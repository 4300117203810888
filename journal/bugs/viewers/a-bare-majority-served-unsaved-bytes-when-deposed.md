# A bare majority's coordinator served unsaved bytes after it was deposed

- **Found by:** an independent test of the core, by a model.
- **How it showed:** One node of three was paused, and came back as the coordinator was cut off. The two elected another within 1.1 s. The old one gave 15 of 15 viewers unsaved segments, until 5.7 s.
- **Cause:** An origin took a view with no node to spare as proof that nobody else could be elected. But missing nodes can return and vote.
- **Fix:** Once a bare majority has been silent for 1 s, unsaved bytes need the missing nodes' machines to refuse connections. [The options](../../unsaved-bytes.md#under-the-current-epoch).
- **Test:** `TestANodeThatIsCutOffFromABareMajorityServesNothingUnsaved`, `TestUnsavedBytesEndWhenAStoppedNodeReturns`.
- **Cost:** If the missing nodes are paused or out of reach, viewers wait while a further node is silent. During such a stall, each origin dials each missing node twice a second.
