# Each route of the API is declared once

## The problem
`openapi.yaml` was written by hand, and had 28 of about 70 routes. Each path was also spelt out in the server, in the client, and in
up to three tables of who may use it when. `GET /titles?state=embargoed` listed every title, since nothing knew a route's parameters.

## The options
| option | why not |
|---|---|
| Generate Go from the file. | The types have methods, and fields that tell null from absent. Generated types would need a second set beside them. |
| A framework that derives the file from handlers. | It would own the errors, the tokens and the repeats, all of which are released behaviour. |
| Keep both by hand, and test that they agree. | Such a test sees only the fields that its requests happen to fill. |
| A typed declaration for each route, from which the file is generated. | Chosen. The generator is about 350 lines, and is not in the binary. |

None of the others was built. The compiler holds the client and the handler to a route's types. Six routes stream or choose their
own status, and only tests hold those. The descriptions are the Go comments.

## What fell out
Once a route's parameters were known, refusing the others was one function. Driving the API with `curl` then showed the same fault
in bodies: `POST /tokens/shop` with `{"role": "sign"}` made a token that could delete titles, and `DELETE` with `{"dry_run": true}`
deleted. The rule is now that no part of a request is passed over.

`admin.Handler` had 198 methods. Listing which of them call which showed three layers (reading the ledger, checking a token and
committing) and 18 subjects with no cycle among them. They are types of one package. Packages would have meant exporting the three
layers' methods, and moving tests that all go through HTTP.
