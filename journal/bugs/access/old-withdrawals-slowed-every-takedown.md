# Old withdrawals slowed every later takedown

- **Found by:** an independent test of operators' commands, by a model.
- **How it showed:** After 40,000 titles had been withdrawn and released, 118 of 200 withdrawals at once got 503 after 10 s, on a calm cluster. The changes held.
- **Cause:** A takedown has each member update its disk's decisions, one update at a time. Each read the credentials by walking every switch, and each withdrawal leaves a switch for its title's pin.
- **Fix:** The walk leaves out the pins. The same 200 withdrawals then all succeeded, in 0.95 s.
- **Test:** `TestWithdrawnTitlesAddNothingToAReadOfTheCredentials`.
- **Not done:** merging the updates that wait for each other.
