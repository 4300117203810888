# A hang-up lost the answer to a keyed change

- **Found by:** an independent test of clients' records, by a model.
- **How it showed:** A client timed out after its change was made. Its repeat got 412, 409 or 404, a new token was lost, and a drain or the addition of a node was made again.
- **Cause:** The hang-up ended the handler with 503, so no answer was kept. Changes of the members have no other guard.
- **Fix:** A keyed request that has sent a command goes on to its answer, but sends no further one. All attempts at a change of the members have the first one's place. A first version would have stopped a restore whose client had gone. A repeat that comes before the answer is kept, and after another change of the title, can still be refused.
- **Test:** `TestARepeatGetsTheAnswerThatItsClientDidNotWaitFor`, `TestTheRepeatOfARevocationThatIsUnderWaySucceeds`, `TestADrainIsMadeOnceThoughItsClientHangsUp`.
- **Cost:** A handler can outlive its client by two minutes. A keyed change of the members with no place takes one more commit.
