# Generated from internal/operate/api. Change that, and run: go test ./test/docs -run OpenAPI -update
openapi: 3.0.3
info:
  title: wick
  version: "1"
  description: >
    Every node serves the whole API. Times are in seconds unless a field's name says otherwise, and fields may be added
    to any answer. A parameter or a field that a request does not take is refused.
    Every change is durable once it is answered, and safe to repeat after a 503.
    The answer to every GET under /api/v1 has the header `Wick-Place`. A change that would release a title, lift or widen its dates,
    replace or delete its media, or undelete it must send that back, and then undoes nothing that was decided since.
    The URLs that viewers use are in viewers/http.md.
security: [{token: []}]
paths:
  /readyz:
    get:
      operationId: getReady
      tags: [Monitoring]
      summary: Says whether the node has caught up and serves
      security: []
      parameters:
        - {name: for, in: query, description: With commands a node that only waits for a restore is ready too. With saved so is one that has no majority but still serves saved segments., schema: {type: string, enum: [commands, saved]}}
      responses:
        "200": {description: It does., content: {text/plain: {}}}
        "503": {description: "It does not, for this reason.", content: {text/plain: {}}}
  /metrics:
    get:
      operationId: getMetrics
      tags: [Monitoring]
      summary: Gives the node's metrics, for Prometheus
      security: []
      responses:
        "200": {description: OK, content: {text/plain: {}}}
