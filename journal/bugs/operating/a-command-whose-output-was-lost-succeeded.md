# A command whose output was lost succeeded

- **Found by:** an independent test that followed other systems' bug reports, by a model.
- **How it showed:** With its output on a full disk, `wick token create`, `webhook add` and `sign` exited with 0. The first two print their secret only once.
- **Cause:** Nearly every command dropped the error of its print.
- **Fix:** All commands write through one writer that remembers a failure, and the program then exits with 1. The two that print a secret once say how to free its name. Commands that run until they are stopped are exempt, since their output is a log. `wick-encoder` had the same fault.
- **What nearly went wrong:** Once cobra has an output set, it prints its warnings about old flags there. So the writer is set only after the flags are parsed.
- **Test:** `TestACommandWhoseOutputIsLostFails`.
- **Cost:** None.
