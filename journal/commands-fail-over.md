# A command goes on at another node

## The problem
An import or a `wick warm --wait` can run for hours. It failed if its node died, and hung if that froze. Only `wick join` tried another node.

## The rule
A change keeps its place and its idempotency key, so any call can be repeated anywhere. The client moves when it gets no answer, when
`/readyz` is silent for 5 s during a call, or when it gets a 503 from a node that is not ready. A backup that has begun is not repeated,
since half of it has been written.

The hard part was where to go with a single `--server`. Always using the members' URLs would be wrong through a tunnel, where
`127.0.0.1:8402` may be another cluster that would get the token. So the members count only if the node lists itself under the URL that
was given. And a named node that answers with a refusal keeps the last word, since the operator may be asking about that node.

## Recovery
`wick recover` waited up to ten minutes for each node in turn, in silence. A fixed shorter limit would cut off a large ledger that is
catching up. It now waits for as long as any node's log or state moves, and 15 s more. With one survivor of five cut off, the whole
test takes 42 s.
