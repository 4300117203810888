# A test of lookaheads depended on the machine

- **Found by:** a run of the unit tests on an overloaded machine.
- **How it showed:** `TestLookaheadGoesWhereItsViewerWillAsk` found a copy on another node than the viewer's.
- **Cause:** The test was wrong. A lookahead rightly goes around a node that takes 100 ms, and the test held it to its first choice.
- **Fix:** It checks the choice itself, and now its order too. `TestSaveChoosesHolders` shows that a save follows its first choices.
- **Cost:** None.
