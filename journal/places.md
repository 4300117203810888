# A change names what it saw

## The problem
A request can reach the ledger long after it was sent. It lies in a socket while a link is down or a node is paused, its
client gives up, and the operator decides otherwise elsewhere. When it lands, a withdrawn title plays or a new revision is
deleted.

Release 0.4 tried to guess a request's age. It tracked when each connection last spoke, noticed its own pauses and
partitions, waited 400 ms for a hang-up, and repeated an overtaken change only within the 2 s for which a client "surely"
waits. Each value kept two indexes, one for where it was decided and one for where it was asked for. Three tests that
were expected to fail showed what was left: a hang-up that is lost, a client that gives up within a second, and a late
withdrawal that hit a title which had been deleted and imported again. No timeout closes those.

## The options
| option | a late release is stopped | what a script must do |
|---|---|---|
| 0.4: guess the age, and take a place if one is offered | mostly | nothing |
| a deadline in each request | if both clocks are right | send a header |
| `If-Match` on a title's version | yes | read each title; a bulk change has no one version, and a rename defeats a release |
| a place on every change | yes | send a header, even to rename a title or take one down |
| a place on changes that loosen or destroy | yes | send a header with those |

We built the last. A takedown must work with the first `curl` that comes to mind, and the worst that a late one does is
to be too strict. The place is the stamp that merges use, so one mechanism orders decisions everywhere.

## What a bare change is held to
- With no check at all, two dates that are each stricter than the old one can land in an order that widens.
- With the node's index as its place, and 200 if it loses, a withdrawal can lose to an abandoned release and still succeed.
- With that place and 412, two programs that set popularity fail each other, which 0.4 never did.

So it gets the node's index, and is worked out again if it loses. It is then judged by the new values, and may get 428.

## Repeats
A kept answer alone is not enough, since the node can die between the change and keeping it. So each command also carries
a key that is derived from the `Idempotency-Key`. The first idea was to use that as the command's nonce. But the first
nonce of a term names that term in every merge, and two branches of a log must never draw the same one.

## What it costs
- Two imports that overlap now conflict whichever began first, since a row that changes nothing is a decision. In 0.4 the
  one that began later won. Of twelve pairs that were started within 15 ms on the same 1,500 titles, both succeeded in two.
- A bare pause, pin, revocation or rotation that is held up can still follow a later one.
- A command makes one more entry, for its answer, and one fewer, since a place no longer writes one.

## A start is no decision
`wick up --catalog` set names and dates if the catalogue differed from the last start's. That needed a file on each
machine, a setting in the ledger and a special case for bad rows, and was wrong at the first start after an upgrade. It now
writes only what was never set, and stamps no value, so any decision in a backup outranks it.
