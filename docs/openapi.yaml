openapi: 3.0.3
info:
  title: wick's titles
  version: "1"
  description: >
    What a content management system needs. Every node serves it, to the admin token and to tokens
    from `wick token create`. Fields may be added to any answer. Every change is durable once it is
    answered, and safe to repeat after a 503. The answer to every GET has the header `Wick-Place`. A change
    that would release a title, lift or widen its dates, replace or delete its media, or undelete it must send
    that back, and then undoes nothing that was decided since.
security: [{token: []}]
paths:
  /api/v1/titles:
    get:
      operationId: listTitles
      summary: List titles, most popular first
      parameters:
        - {name: after, in: query, schema: {type: string}, description: The previous page's `next`.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50000, default: 100}}
        - {name: state, in: query, schema: {type: string, enum: [available, withdrawn, embargoed, expired]}, description: List only the titles in this state.}
        - {name: health, in: query, schema: {type: string, enum: [broken]}, description: List only the revisions whose segments can't be made.}
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [titles, next]
                properties:
                  titles: {type: array, items: {$ref: "#/components/schemas/Title"}}
                  next: {type: string, description: Empty on the last page. A walk lists once each title that does not change meanwhile.}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/search:
    get:
      operationId: searchTitles
      summary: Find the 50 most popular titles whose name or id holds every word
      parameters: [{name: q, in: query, schema: {type: string, maxLength: 400}}]
      responses:
        "200":
          description: The titles, and how many match in all.
          content:
            application/json:
              schema:
                type: object
                required: [titles, matches]
                properties:
                  titles: {type: array, items: {$ref: "#/components/schemas/Title"}}
                  matches: {type: integer}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/titles/{id}:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: getTitle
      summary: See a title's source, tracks, revisions, size and health
      parameters:
        - {$ref: "#/components/parameters/stale"}
        - {name: down, in: query, description: "Nodes such as `n2,n3`, for `out_of_reach`.", schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Title"}
        default: {$ref: "#/components/responses/Refusal"}
    put:
      operationId: putTitle
      parameters: &change
        - $ref: "#/components/parameters/place"
        - $ref: "#/components/parameters/idempotencyKey"
      summary: Add or change a title
      description: It needs `source`, and answers once that has been probed. With `duration` alone, the admin token makes a stand-in.
      requestBody: {$ref: "#/components/requestBodies/TitleChange"}
      responses:
        "200": {$ref: "#/components/responses/Title"}
        "201": {$ref: "#/components/responses/Title"}
        default: {$ref: "#/components/responses/Refusal"}
    patch:
      operationId: patchTitle
      parameters: *change
      summary: Change a title that exists
      requestBody: {$ref: "#/components/requestBodies/TitleChange"}
      responses:
        "200": {$ref: "#/components/responses/Title"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: deleteTitle
      parameters: *change
      summary: Delete a title for good, or one revision that has been replaced
      responses:
        "200": {$ref: "#/components/responses/IDs"}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/titles/{id}/tracks:
    parameters: [{$ref: "#/components/parameters/id"}]
    post:
      operationId: addTrack
      parameters: *change
      summary: Add subtitles or audio from a file, as a new revision that keeps the other tracks
      description: It answers once the file has been read. Adding the same file again only sets its labels and its place. A file that can't be read just now gets 424.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [source]
              additionalProperties: false
              properties:
                source: {type: string, description: An absolute path or a URL.}
                language: &language {type: string, description: "A tag such as `pt-BR`, or `und` for none. A new track needs one, unless its file has one."}
                name: &trackName {type: string, maxLength: 80, description: "If empty, the track is called after its language and role."}
                role: &role {type: string, enum: [main, dub, commentary, description, captions]}
                default: {type: boolean}
                forced: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/TrackResult"}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/titles/{id}/tracks/{track}:
    parameters:
      - {$ref: "#/components/parameters/id"}
      - {name: track, in: path, required: true, description: "A rendition such as `audio2`, or a language that only one track has.", schema: {type: string}}
    patch:
      operationId: setTrack
      parameters: *change
      summary: Change a track's labels, as a new revision
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: A field that is left out keeps its value.
              additionalProperties: false
              properties:
                language: *language
                name: *trackName
                role: *role
                default: {type: boolean}
                forced: {type: boolean}
      responses:
        "200": {$ref: "#/components/responses/TrackResult"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: removeTrack
      parameters: *change
      summary: Take a track out of a title, as a new revision
      description: It needs `Wick-Place`. The track's bytes go with the last revision that lists it.
      responses:
        "200": {$ref: "#/components/responses/TrackResult"}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/titles/{id}/jobs:
    parameters: [{$ref: "#/components/parameters/id"}]
    get:
      operationId: listJobs
      summary: List a title's segments that are queued or being encoded
      responses:
        "200":
          description: The segments.
          content:
            application/json:
              schema:
                type: object
                required: [jobs]
                properties:
                  jobs:
                    type: array
                    items:
                      type: object
                      required: [rendition, index, class]
                      properties:
                        rendition: {type: string}
                        index: {type: integer}
                        class: {type: string, example: playback}
                        node: {type: string, description: Absent while it is queued.}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/segments/{id}/{rendition}/{index}:
    get:
      operationId: getSegment
      summary: See whether a segment is saved, without starting an encode
      parameters:
        - $ref: "#/components/parameters/id"
        - {name: rendition, in: path, required: true, schema: {type: string, example: 720p}}
        - {name: index, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: An unsaved segment has only `saved`, which is then never stale.
          content:
            application/json:
              schema:
                type: object
                required: [saved]
                properties:
                  saved: {type: boolean}
                  sha256: {type: string}
                  size: {type: integer}
                  epoch: {type: integer}
                  holders: {type: array, items: {type: string}}
                  archived: {type: boolean, description: The archive has the segment. It may then have no holders.}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/catalog:
    post:
      operationId: importCatalog
      summary: Import a catalogue, and wait for it
      description: >
        With `Accept: application/x-ndjson`, the answer is a line with `probed` and `sources` for each
        source, and then a line with `result` or `failure`.
      parameters: &importParameters
        - {name: base, in: query, allowEmptyValue: true, schema: {type: string}, description: The folder in which relative sources lie.}
        - {name: prefix, in: query, schema: {type: string}, description: An s3 URL whose videos are imported in place of a body.}
        - {name: profile, in: query, schema: {type: string}, description: "In place of a body, the titles that have an earlier definition of this profile. Each gets the present one."}
        - {name: replace, in: query, schema: {type: boolean}, description: Other media under a known id becomes a new revision.}
        - {name: undelete, in: query, schema: {type: boolean}, description: Deleted ids come back as new revisions.}
        - {name: skip_bad, in: query, schema: {type: boolean}, description: Import the good rows and list the rest.}
        - {name: reencode, in: query, schema: {type: boolean}, description: "With replace, the same media becomes a new revision too."}
        - {name: dry_run, in: query, schema: {type: boolean}, description: "Say what would change, and change nothing."}
        - {name: stage, in: query, schema: {type: boolean}, description: "Like replace, but viewers get no new revision until it is promoted."}
        - name: Wick-Protect
          in: header
          description: Encrypts the titles from their first moment.
          content: {application/json: {schema: {$ref: "#/components/schemas/Protect"}}}
        - {name: defaults, in: query, schema: {type: boolean}, description: "Import as `wick up --catalog` does. Known titles keep their names, popularity and dates, and get only a date that they never had."}
        - $ref: "#/components/parameters/place"
        - $ref: "#/components/parameters/idempotencyKey"
      requestBody: {$ref: "#/components/requestBodies/Catalog"}
      responses:
        "200":
          description: What the import did.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ImportResult"}}
            application/x-ndjson: {}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/imports:
    post:
      operationId: startImport
      summary: Import a catalogue in the background
      description: Whatever is decided about a title after this request stands. The import fails if its token is revoked meanwhile.
      parameters: *importParameters
      requestBody: {$ref: "#/components/requestBodies/Catalog"}
      responses:
        "202": {$ref: "#/components/responses/Import"}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/imports/{id}:
    get:
      operationId: getImport
      summary: Follow an import through any node
      description: After a 404, its node has restarted. Start it again, and other nodes keep what they have probed. A node forgets an import that has ended only once later ones, and the titles that their results list, number 1,000,000.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Import"}
        default: {$ref: "#/components/responses/Refusal"}
    delete:
      operationId: cancelImport
      summary: Stop an import
      description: The titles that have gone in stay. The state is still `running` if the import is committing some, and it ends after that.
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Import"}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/imports/{id}/titles:
    get:
      operationId: getImportTitles
      summary: See how far an import has come with each row that has a source
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
      responses:
        "200":
          description: The most popular come first.
          content:
            application/json:
              schema:
                type: object
                required: [titles, total]
                properties:
                  total: {type: integer}
                  titles:
                    type: array
                    items:
                      type: object
                      required: [id, state]
                      properties:
                        id: {type: string}
                        state:
                          type: string
                          enum: [waiting, reading, read, imported, bad, not_imported]
                          description: A title that is `read` waits to be committed. It is `not_imported` if the import ended first, or was a dry run.
                        bytes_read: {type: integer}
                        size: {type: integer, description: "Of its source, once that is being read."}
                        cause: {type: string, description: Why the row is bad.}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/catalog/withdraw:
    post:
      operationId: withdrawTitles
      parameters: *change
      summary: Stop titles from playing
      requestBody: {$ref: "#/components/requestBodies/IDs"}
      responses: &allOrNone
        "200": {$ref: "#/components/responses/IDs"}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/catalog/release:
    post:
      operationId: releaseTitles
      parameters: *change
      summary: Let withdrawn titles play again
      requestBody: {$ref: "#/components/requestBodies/IDs"}
      responses: *allOrNone
  /api/v1/catalog/protect:
    post:
      operationId: protectTitles
      parameters: *change
      summary: Serve titles only encrypted
      description: >
        Every other URL of the titles stops working. A key server that fails gives 424, and nothing is changed.
        To replace a title's keys needs a place.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf:
                - $ref: "#/components/schemas/Protect"
                - {type: object, required: [ids], properties: {ids: {type: array, items: {type: string}, minItems: 1, maxItems: 50000}}}
      responses: *allOrNone
  /api/v1/catalog/unprotect:
    post:
      operationId: unprotectTitles
      parameters: *change
      summary: Serve protected titles in clear again
      requestBody: {$ref: "#/components/requestBodies/IDs"}
      responses: *allOrNone
  /api/v1/catalog/promote:
    post:
      operationId: promoteTitles
      parameters: *change
      summary: Give new viewers the staged revisions of up to 500 titles
      requestBody: {$ref: "#/components/requestBodies/IDs"}
      responses: *allOrNone
  /api/v1/catalog/discard:
    post:
      operationId: discardStaged
      parameters: *change
      summary: Delete the staged revisions of up to 500 titles
      requestBody: {$ref: "#/components/requestBodies/IDs"}
      responses: *allOrNone
  /api/v1/catalog/delete:
    post:
      operationId: deleteTitles
      parameters: *change
      summary: Delete titles, or revisions that have been replaced, for good
      description: Every id is checked first. However many there are, a failure leaves all of them deleted or none.
      requestBody: {$ref: "#/components/requestBodies/IDs"}
      responses: *allOrNone
  /api/v1/warm:
    post:
      operationId: warmTitles
      parameters: *change
      summary: Pin titles at the head of prewarm, in this order
      requestBody: {$ref: "#/components/requestBodies/IDs"}
      responses: *allOrNone
  /api/v1/warm/cancel:
    post:
      operationId: unpinTitles
      parameters: *change
      summary: Unpin titles
      requestBody: {$ref: "#/components/requestBodies/IDs"}
      responses: *allOrNone
  /api/v1/catalog/deletions:
    get:
      operationId: getDeletions
      summary: See what is left of deleted titles
      responses:
        "200":
          description: The last copy and record are gone when `revisions` is 0. That leaves out any `lost_folders`, which no wait would clear.
          content:
            application/json:
              schema:
                type: object
                required: [revisions, nodes]
                properties:
                  revisions: {type: integer}
                  nodes: {type: array, items: {type: string}, description: Those that may still have copies.}
                  archive: {type: boolean, description: The archive may still have copies.}
                  working: {type: boolean, description: Absent once all is erased but the `remains`.}
                  remains:
                    type: array
                    description: What could not be erased from each folder of the archive. wick goes on trying.
                    items:
                      type: object
                      required: [folder, objects, reason]
                      properties:
                        folder: {type: string}
                        revisions: {type: array, items: {type: string}, description: Absent if it may be any that was deleted.}
                        objects: {type: integer, description: "Those that were seen, with their old versions."}
                        reason: {type: string}
                  lost_folders:
                    type: array
                    description: Folders that a node started without, or that left with a removed node. If they still exist, they may have copies.
                    items:
                      type: object
                      required: [node, reason]
                      properties:
                        node: {type: string}
                        revisions: {type: array, items: {type: string}, description: Absent if it may be any that was deleted.}
                        reason: {type: string}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/place:
    post:
      operationId: takePlace
      summary: Take a place without reading anything
      description: It is what the header `Wick-Place` of a read would have.
      responses:
        "200":
          description: The place.
          content:
            application/json:
              schema:
                type: object
                required: [place]
                properties:
                  place: {type: string}
        default: {$ref: "#/components/responses/Refusal"}
  /api/v1/status:
    get:
      operationId: getStatus
      summary: See the cluster as this node knows it
      responses:
        "200":
          description: It needs no majority while the node's read lease lasts.
          content:
            application/json:
              schema:
                type: object
                required: [node, coordinator, epoch, nodes_up, nodes, workers, leases, under_replicated]
                properties:
                  node: {type: string}
                  coordinator: {type: string, description: Empty while there is none.}
                  epoch: {type: integer}
                  nodes_up: {type: integer}
                  nodes: {type: integer}
                  workers: {type: integer, description: Workers that are up. They are not among the nodes.}
                  leases: {type: integer}
                  under_replicated: {type: integer}
        default: {$ref: "#/components/responses/Refusal"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    id:
      name: id
      in: path
      required: true
      description: A title's id stands for its current revision. An id such as `film~1` names one revision.
      schema: {type: string}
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
    stale:
      name: stale
      in: query
      description: Answer from this node's ledger as it is, with no need of a majority while its read lease lasts.
      schema: {type: integer, enum: [1]}
  requestBodies:
    Catalog:
      content:
        text/csv: {schema: {type: string, description: Up to 32 MiB.}}
    IDs:
      required: true
      content:
        application/json: {schema: {$ref: "#/components/schemas/IDs"}}
    TitleChange:
      required: true
      content:
        application/json:
          schema:
            type: object
            description: A field that is left out keeps its value.
            additionalProperties: false
            properties:
              name: {type: string}
              popularity: {type: number, minimum: 0}
              source: {type: string, description: "An absolute path that every node can read, or an http, https or s3 URL. For a token for titles, it must lie below a `--source-prefix`."}
              profile: {type: string, description: "The name of its ladder, or `standard`. It needs `source`."}
              start: {type: number, description: "Seconds of the master to skip. It needs `source`, as do the next two, and 0 removes each."}
              end: {type: number, description: The time in the master at which the title ends.}
              loudness: {type: number, example: -23, description: The target in LUFS.}
              cues: {type: array, items: {type: number}, description: Times in the master for advertisements. An empty list removes them.}
              layout: {type: string, example: 5.1 stereo, description: "What the source's audio channels are, as in a catalogue. It needs `source`."}
              duration: {type: number, description: The seconds of a stand-in title.}
              available_from: {type: string, nullable: true, example: "2031-03-01T20:00:00+01:00", description: null removes the date.}
              available_until: {type: string, nullable: true, example: "2031-12-31", description: A day alone is the last on which it plays.}
              withdrawn: {type: boolean}
              stage: {type: boolean, description: "Like replace, but viewers get no new revision until it is promoted."}
              protect: {$ref: "#/components/schemas/Protect"}
              replace: {type: boolean, description: Other media becomes a new revision. Without this it is refused with 409.}
              reencode: {type: boolean, description: "With replace, the same media becomes a new revision too."}
              undelete: {type: boolean, description: A deleted id comes back as a new revision. Without this it is refused with 409.}
  responses:
    Refusal:
      description: >
        400 or 413 for a bad request, 401 for a wrong or revoked token, 403 for a source or a stand-in that the token
        may not import, 404 for no such title, 409 for a change that is not allowed, 412 for one that lost to a
        decision after its place, 422 for an `Idempotency-Key` that named another request, 428 for a change that needs a place, 429 from a node whose imports
        hold as many rows as it allows, and 503 from one that reaches no majority. The last two have `Retry-After`.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Refusal"}}
    Title:
      description: The title in full. The status is 201 if it is new.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Title"}}
    TrackResult:
      description: The title's tracks after the change.
      content:
        application/json:
          schema:
            type: object
            required: [id, revision, affected, tracks]
            properties:
              id: {type: string}
              revision: {type: integer}
              unchanged: {type: boolean, description: "The title was as wanted already, so there is no new revision."}
              affected: {type: array, items: {$ref: "#/components/schemas/Track"}, description: "Those that were added, labelled or removed."}
              tracks: {type: array, items: {$ref: "#/components/schemas/Track"}}
              notes: {type: array, items: {type: string}}
    IDs:
      description: The change was made to all of these. After a 412 it was made to all but the `titles` that this lists, and after any other 4xx to none. After a 503 it may have been made, and is safe to repeat.
      content:
        application/json: {schema: {$ref: "#/components/schemas/IDs"}}
    Import:
      description: How far the import has come.
      content:
        application/json:
          schema:
            type: object
            required: [id, state]
            properties:
              id: {type: string}
              state: {type: string, enum: [running, done, failed, cancelled]}
              sources: {type: integer}
              probed: {type: integer, description: "The sources that have been read, or found bad."}
              imported: {type: integer, description: The rows that are durable.}
              bad: {type: integer}
              bytes_read: {type: integer}
              fraction: {type: number, description: "From 0 to 1. Each source has an equal share, which fills as it is read."}
              result: {$ref: "#/components/schemas/ImportResult"}
              failure: {$ref: "#/components/schemas/Refusal"}
  schemas:
    Refusal:
      type: object
      required: [status, error]
      properties:
        status: {type: integer}
        error: {type: string}
        token_salt: {type: string, description: "May come with a 401, for commands that have the operator's cluster file."}
        token_sealed: {type: string, description: The same.}
        token_check: {type: string, description: The same.}
        titles: {type: array, items: {type: string}, description: "With a 412, the first 10,000 titles that keep what a later decision gave them."}
        result: {$ref: "#/components/schemas/ImportResult"}
    IDs:
      type: object
      required: [ids]
      properties:
        ids: {type: array, minItems: 1, maxItems: 500000, items: {type: string}, description: "Up to 32 MiB. A pin takes 10,000."}
        unconfirmed: &unconfirmed
          type: array
          readOnly: true
          items: {type: string}
          description: In the answer to a takedown during an upgrade, the nodes of the last release that have not said that they have it. One that is cut off may still serve the title.
    Title:
      type: object
      description: Lists leave out the fields from `source` to `saved_bytes`.
      required: [id, revision, name, duration, popularity, segments, segment_duration, state]
      properties:
        id: {type: string}
        revision: {type: integer, minimum: 1}
        name: {type: string}
        duration: {type: number, description: Seconds.}
        popularity: {type: number}
        segments: {type: integer, description: In each track.}
        segment_duration: {type: number}
        state: {type: string, enum: [available, withdrawn, embargoed, expired]}
        available_from: {type: string, format: date-time}
        available_until: {type: string, format: date-time}
        protected: {type: boolean, description: It plays only encrypted.}
        staged: {type: boolean, description: Only a preview plays this revision.}
        live_revision: {type: integer, description: The one that viewers get while another is staged.}
        source: {type: string, description: Without its password and query.}
        source_digested: {type: boolean, description: The source has been read through once.}
        profile: {type: string}
        start: {type: number}
        end: {type: number}
        loudness: {type: number}
        cues: {type: array, items: {type: number}}
        layout: {type: string, description: What its import was told of the audio channels.}
        encoder: {type: string}
        tracks: {type: array, items: {$ref: "#/components/schemas/Track"}}
        keys:
          type: array
          items:
            type: object
            required: [scheme, tracks, kid, systems]
            properties:
              scheme: {type: string, enum: [cbcs, cenc]}
              tracks: {type: string, enum: [audio, sd, hd]}
              kid: {type: string}
              iv: {type: string, description: The constant IV of cbcs.}
              systems: {type: array, items: {type: string}}
        revisions: {type: array, items: {type: integer}, description: Those that are not deleted.}
        saved:
          type: object
          description: For each track, a character a segment, which is 1 if it is saved.
          additionalProperties: {type: string, pattern: "^[01]*$"}
        unconfirmed: *unconfirmed
        out_of_reach:
          type: object
          description: For each track, the saved segments that are not archived, and that only the nodes in `down` hold.
          additionalProperties: {type: array, items: {type: integer}}
        saved_segments: {type: integer, default: 0}
        saved_bytes: {type: integer, format: int64, default: 0, description: Of one copy.}
        health:
          type: object
          required: [state]
          properties:
            state:
              type: string
              enum: [ok, degraded, broken, unknown]
              description: A degraded title lacks a second copy of some segments, and a broken one has segments that can't be made.
            reason: {type: string, description: 'With `ok`, any gaps in the sound that the import missed.'}
    Protect:
      type: object
      description: Give either `keys` or `cpix`.
      properties:
        keys:
          type: array
          items:
            type: object
            description: Its values have 32 hexadecimal digits.
            required: [kid, key]
            properties:
              tracks: {type: string, enum: [audio, sd, hd], description: Without this it is for all tracks that have no other key.}
              kid: {type: string}
              key: {type: string}
              iv: {type: string}
        cpix:
          type: object
          description: A key server that speaks SPEKE 2.
          required: [url]
          properties:
            url: {type: string, description: "For a token for titles, it must lie below a `--source-prefix`."}
            headers: {type: object, additionalProperties: {type: string}}
            new_keys: {type: boolean, description: Ask even for a title that has keys from the same request.}
        scheme: {type: string, enum: [cbcs, cenc, both], description: "The default is cbcs. With both, HLS has cbcs and DASH has cenc."}
        systems:
          type: array
          description: The default is all, but without clearkey for a key server.
          items: {type: string, enum: [widevine, playready, fairplay, clearkey]}
    Track:
      type: object
      required: [rendition, kind, id]
      properties:
        id: {type: string, example: film~k3v7q2m4x6b5n7rt, description: The name in the track's URLs. It stays for as long as its bytes do.}
        source: {type: string, description: "Its file, if that is not the title's own."}
        rendition: {type: string, example: audio1}
        kind: {type: string, enum: [video, sound, subtitles]}
        language: {type: string}
        name: {type: string}
        role: {type: string, enum: [commentary, description, captions, dub]}
        default: {type: boolean}
        forced: {type: boolean}
        channels: {type: integer}
        codec: {type: string}
        standby: {type: boolean, description: It is offered only when slots are short.}
        copied: {type: boolean, description: "It is the source's own, and takes no encode."}
    ImportResult:
      type: object
      description: Its lists end at 10,000.
      required: [added, updated, unchanged, replaced, skipped]
      properties:
        added: {type: integer}
        updated: {type: integer}
        unchanged: {type: integer}
        replaced: {type: integer}
        skipped: {type: integer}
        unverified: {type: integer, description: Updated or unchanged titles whose sources are not yet known to have the same content.}
        outdated: {type: integer, description: "Updated and unchanged titles that keep an earlier release's recipe, or that replace left with an older encoder."}
        outdated_ids: {type: array, items: {type: string}}
        overtaken: {type: array, items: {type: string}, description: "Titles that keep a name, popularity or date that was set after the import's place. If the request named that place, the result comes inside a 412."}
        differing: {type: integer, description: "With defaults, the titles that keep other values than their rows have."}
        differing_ids: {type: array, items: {type: string}}
        notes: {type: array, items: {type: string}, description: Columns and files that were passed over.}
        changes:
          type: array
          description: What a dry run would do.
          items:
            type: object
            required: [id, outcome]
            properties:
              id: {type: string}
              outcome: {type: string, enum: [added, updated, replaced]}
        left_out:
          type: array
          items:
            type: object
            required: [cause]
            properties:
              line: {type: integer}
              id: {type: string}
              cause: {type: string}
        taken:
          type: array
          description: What each new revision has of its source.
          items:
            type: object
            required: [id, revision, tracks]
            properties:
              id: {type: string}
              revision: {type: integer}
              tracks: {type: array, items: {$ref: "#/components/schemas/Track"}}
              notes: {type: array, items: {type: string}, description: "Which streams were left out, and why."}
