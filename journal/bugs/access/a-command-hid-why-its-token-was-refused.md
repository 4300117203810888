# A command hid why its token was refused

**Found by** an independent test of the manual, by a model.

**How it showed.** A node with `--tls-cert` refuses tokens over HTTP. The command said only "answered 403 Forbidden".

**Cause.** That refusal comes before the API, in plain text, and the client read only JSON.

**Fix.** The error quotes a body of plain text.

**Test.** `TestARefusalInPlainTextKeepsItsReason`.
