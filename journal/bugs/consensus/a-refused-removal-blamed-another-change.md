# A refused removal blamed another change

**Found by** an independent test for regressions, by a model.

**How it showed.** `wick remove` would have ended the majority, and was refused with "another change was decided after this one".

**Cause.** The coordinator took its mark back, which is a decision. The command took the refusal for a late copy and asked again, and that decision overtook it.

**Fix.** The command reports the first refusal.

**Test.** `TestARefusedRemovalGivesItsOwnReasonThoughItsRepeatIsOvertaken`.

**Cost.** None.
