# A proxy on a node's machine serves every title unsigned

- **Found by:** an independent test that followed the manual, by a model.
- **How it showed:** nginx with a bare `proxy_pass http://127.0.0.1:8400` gave viewers on other machines every title without a signature.
- **Cause:** A request was local if its `Host` named loopback, or the host of an `--allow-origin`. A proxy sends either.
- **Fix:** Any sign of a proxy makes a request foreign: a forwarding header, a trusted proxy's address, another host, or HTTP/1.0, which nginx speaks by default. A tunnel that changes nothing and is not named in `--trusted-proxy` still can't be told from `curl`.
- **Test:** `TestUnsignedMediaOnLoopback`, `TestAProxyThatAddsNoHeaderIsNotLocal`.
- **Cost:** Local programs need a signed URL if they speak HTTP/1.0, or if loopback is a trusted proxy.
