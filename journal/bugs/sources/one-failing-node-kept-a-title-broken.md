# One failing node kept a sound title broken

- **Found by:** an independent test of the latest fixes to sources, by a model.
- **How it showed:** A store gave 403 to every node for over a minute, and then only to the node that had recorded the fault. The title played and was saved whole, but stayed broken, and the status did not name the node.
- **Cause:** It took several members' failures to break a title, but only the recording node's success could mend it.
- **Fix:** For a fault that only lasted, other members try too, at most every 30 s. If one succeeds, the fault is cleared, and the node judges its own failure afresh, which gives it a notice. They try at the same time as the node: one after another, a silent store would hold each turn several times as long.
- **Test:** `TestOneMemberThatStillFailsKeepsNoTitleBroken`.
- **Cost:** Up to three more tries every 30 s for each such title. A try is a small request, and an idle encode if the store answers.
