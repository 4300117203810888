# An answer was held for a minute

- **Found by:** an independent test of an unreleased fix, by a model.
- **How it showed:** The majority was lost just after a token was rotated, and the answer with the new token waited for 60 s.
- **Cause:** [Keeping the answer](a-success-was-not-remembered-after-an-election.md) had the time of any commit, which is longer than many clients wait.
- **Fix:** It has 20 s, and the answer then goes out unkept.
- **Test:** `TestAnAnswerThatCanNotBeKeptGoesOutBeforeAClientGivesUp`.
