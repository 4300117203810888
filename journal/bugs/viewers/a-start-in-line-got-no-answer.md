# A start that waited in line got neither its segment nor a refusal

**Found by** a review of the code, by a model, and then a run on real processes.

**How it showed.** Of 24 seeks at once on 6 slots, 16 had no answer in 3 s. It may also be why `TestSourceThatNeverAnswers` failed once, which is not proved.

**Cause.** The coordinator reported hold-ups only for jobs that it ranked as starts. Beyond its allowance a start ranks as playback, and was said to be on time for ever.

**Fix.** A newcomer's job that ranks behind other work is held up, so its origin refuses it after 2.5 s, and the job goes on.

**Test.** `TestAStartThatWaitsItsTurnIsHeldUp`, which replaces a test that required the old behaviour.

**Cost.** A client that asks for many scattered cold segments at once gets 503 for those that wait, and must ask again.
