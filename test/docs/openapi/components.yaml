components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    place:
      name: Wick-Place
      in: header
      description: From the answer to a GET. No value that was decided after that answer is written.
      schema: {type: string}
    idempotencyKey:
      name: Idempotency-Key
      in: header
      description: A random name for this change. A repeat with the same token, key and request gets the first answer from any node, and changes nothing.
      schema: {type: string, maxLength: 255}
    protect:
      name: Wick-Protect
      in: header
      description: Encrypts the titles from their first moment.
      content: {application/json: {schema: {$ref: '#/components/schemas/Protect'}}}
  responses:
    Refusal:
      description: >
        400 or 413 for a bad request, 401 for a wrong or revoked token, 403 for what the token may not do or import,
        404 for no such thing, 409 for a change that is not allowed, 412 for one that lost to a decision after its place,
        422 for an `Idempotency-Key` that named another request, 424 for a file or a key server that failed,
        428 for a change that needs a place, 429 from a node whose imports hold as many rows as it allows,
        and 503 from one that reaches no majority. The last two have `Retry-After`.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  callbacks:
    event:
      '{$request.body#/url}':
        post:
          summary: Tells a webhook how a title now stands
          description: An event may come twice. One that a later state has replaced may not come at all.
          security: []
          parameters:
            - {name: Webhook-Id, in: header, required: true, schema: {type: string}, description: The same for each attempt at one event.}
            - {name: Webhook-Timestamp, in: header, required: true, schema: {type: integer}, description: The Unix time of this attempt.}
            - {name: Webhook-Signature, in: header, required: true, schema: {type: string}, description: As Standard Webhooks defines it.}
          requestBody:
            required: true
            content: {application/json: {schema: {$ref: '#/components/schemas/Event'}}}
          responses:
            2XX: {description: "The event is delivered, if this comes within 10 s."}
            default: {description: The event is sent again.}
  schemas:
