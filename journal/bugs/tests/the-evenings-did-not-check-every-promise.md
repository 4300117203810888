# The model's evenings did not check every promise

**Found by** a review of the tests, by a model.

**How it showed.** Each evening chose what to assert. Several said nothing of late seeks, refused starts or stalls, so a regression there would have passed.

**Fix.** Every evening now asserts that no start, seek or refusal is late, that nobody who is in is refused, and that viewers stall for under 0.5% of their time. Tighter limits stay.

**What it uncovered.** Twenty of 21 evenings hold. With a coordinator that has three times too much work, 4 of 3,529 cold starts and seeks are late, and viewers stall for 10% of their time. That is a known issue. The viewers were let in before the coordinator slowed down, and no order of work serves them all.

**Test.** `run`, in `test/evening`.

**Cost.** None.

The rig had a like gap: any number of starts could be `UNDECIDED`. `Judge` now allows three, and one in twenty beyond that.
