# Commands sent the token in clear

- **Found by:** an independent test of the operator's tools and a review of the code, each by a model.
- **How it showed:** With an https `--server`, `wick restart` and `wick remove` sent the token over plain HTTP. `wick up` gave it to `http_proxy`, and never got ready with `--tls-cert`. Without TLS, the page and `--server` sent it in clear.
- **Cause:** Each caller chose its own transport, and members are listed by http URLs. `wick bench` and `wick check` had the same fault, even with `--cluster`.
- **Fix:** `api.Transport` judges each request. A token goes over plain HTTP only to loopback, and never through a proxy. A client that began with https keeps it. `wick up` uses the peer port. The page signs in only in a secure context.
- **Test:** `TestATokenGoesToNoOtherMachineInClear`, `TestAClientThatBeganWithHTTPSKeepsItForOtherMembers`. The page's check has none.
- **Cost:** A plain `--server` on another machine needs `--token-in-clear`, and the page needs https or a tunnel. A node without a certificate still takes any program's token, since a proxy may have ended its TLS.
