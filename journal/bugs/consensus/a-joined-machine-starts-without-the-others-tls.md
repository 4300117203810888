# A joined machine starts without the others' TLS

- **Found by:** an independent test that followed the manual, by a model.
- **How it showed:** The command that `wick join --remote` printed had no `--tls-cert`, so the new node took tokens in clear that the others refuse. Flags that were given to `wick join --remote` were dropped.
- **Cause:** The command was a fixed text.
- **Fix:** It has the flags that were given. If the node that is asked speaks TLS, it also has `--tls-cert` with a placeholder, so it fails until that is filled in. A join on this machine is refused without the flag.
- **Test:** `TestAMachineDoesNotJoinWithoutTheOthersTLS`.
- **Cost:** TLS is still a flag of each node, so a node that is started by another command can lack it.
