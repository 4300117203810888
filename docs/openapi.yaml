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
  /api/v1/titles:
    get:
      operationId: listTitles
      tags: [Titles]
      summary: Lists titles, most popular first
      description: It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: after, in: query, schema: {type: string}, description: The previous page's `next`.}
        - {name: limit, in: query, schema: {type: integer}, description: 'From 1 to 50,000. The default is 100.'}
        - {name: state, in: query, schema: {type: string, enum: [available, withdrawn, embargoed, expired, staged]}, description: List only the titles in this state.}
        - {name: health, in: query, schema: {type: string, enum: [broken]}, description: 'List only the revisions whose segments can''t be made, all on one page.'}
        - {name: sort, in: query, schema: {type: string, enum: [popularity, disk]}, description: 'With `disk`, list the titles that take the most of the disks, on one page. That reads every segment''s record.'}
        - {name: usage, in: query, schema: {type: integer, enum: [1]}, description: 'Add each title''s source and `usage`, for which every node is asked.'}
        - {name: stale, in: query, schema: {type: integer, enum: [1]}, description: 'Answer from this node''s ledger as it is, with no need of a majority while its read lease lasts.'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/TitlePage'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/search:
    get:
      operationId: searchTitles
      tags: [Titles]
      summary: Finds the 50 most popular titles whose name or id holds every word
      description: It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: q, in: query, schema: {type: string}, description: Up to 400 characters.}
        - {name: state, in: query, schema: {type: string, enum: [available, withdrawn, embargoed, expired, staged]}, description: Find only the titles in this state.}
        - {name: stale, in: query, schema: {type: integer, enum: [1]}, description: 'Answer from this node''s ledger as it is, with no need of a majority while its read lease lasts.'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Found'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/titles/{id}:
    get:
      operationId: getTitle
      tags: [Titles]
      summary: Gives a title's source, tracks, revisions, size and health
      description: In the API's paths, a title's id stands for its newest revision, even a staged one, and one such as `film~1` names a revision. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: stale, in: query, schema: {type: integer, enum: [1]}, description: 'Answer from this node''s ledger as it is, with no need of a majority while its read lease lasts.'}
        - {name: down, in: query, schema: {type: string}, description: 'Nodes such as `n2,n3`, for `out_of_reach`.'}
        - {name: usage, in: query, schema: {type: integer, enum: [1]}, description: 'Add `usage`, for which every node is asked.'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Title'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    put:
      operationId: putTitle
      tags: [Titles]
      summary: Adds or changes a title
      description: It needs `source`, and answers once that has been read, with 201 if the title is new. With `duration` alone, the admin token makes a stand-in. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/TitleChange'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/ChangedTitle'}}}}
        "201": {description: Created, content: {application/json: {schema: {$ref: '#/components/schemas/ChangedTitle'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    patch:
      operationId: patchTitle
      tags: [Titles]
      summary: Changes a title that exists
      description: During an upgrade it can only take the title down. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/TitleChange'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/ChangedTitle'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    delete:
      operationId: deleteTitle
      tags: [Titles]
      summary: Deletes a title for good, or one revision that has been replaced
      description: It needs `Wick-Place`. It takes the admin token, or one with the role `titles`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/IDs'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/titles/{id}/jobs:
    get:
      operationId: listJobs
      tags: [Titles]
      summary: Lists a title's segments that are queued or being encoded
      description: It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Jobs'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/segments/{id}/{rendition}/{index}:
    get:
      operationId: getSegment
      tags: [Titles]
      summary: Says whether a segment is saved, without starting an encode
      description: The rendition is like `720p`, and the index counts from 0. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: rendition, in: path, required: true, schema: {type: string}}
        - {name: index, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Segment'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/place:
    post:
      operationId: takePlace
      tags: [Titles]
      summary: Gives what the header `Wick-Place` of a read would have
      description: It takes the admin token, or one with the role `titles`.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Place'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/withdraw:
    post:
      operationId: withdrawTitles
      tags: [Many titles at once]
      summary: Stops titles from playing
      description: It takes the admin token, or one with the role `titles`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/IDs'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/release:
    post:
      operationId: releaseTitles
      tags: [Many titles at once]
      summary: Lets withdrawn titles play again
      description: It needs `Wick-Place`. It takes the admin token, or one with the role `titles`.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/protect:
    post:
      operationId: protectTitles
      tags: [Many titles at once]
      summary: Serves titles only encrypted
      description: Every other URL of theirs stops working. A key server that fails gives 424, and nothing is changed. To replace a title's keys needs `Wick-Place`. It takes the admin token, or one with the role `titles`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/ProtectRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/Protected'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/unprotect:
    post:
      operationId: unprotectTitles
      tags: [Many titles at once]
      summary: Serves protected titles in clear again
      description: Their encrypted URLs stop working. It needs `Wick-Place`. It takes the admin token, or one with the role `titles`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/IDs'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/promote:
    post:
      operationId: promoteTitles
      tags: [Many titles at once]
      summary: Gives new viewers the staged revisions of up to 500 titles, and deletes those that were staged before
      description: It needs `Wick-Place`. It takes the admin token, or one with the role `titles`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/IDs'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/discard:
    post:
      operationId: discardStaged
      tags: [Many titles at once]
      summary: Deletes the staged revisions of up to 500 titles
      description: It needs `Wick-Place`. It takes the admin token, or one with the role `titles`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/IDs'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/delete:
    post:
      operationId: deleteTitles
      tags: [Many titles at once]
      summary: Deletes titles, or revisions that have been replaced, for good
      description: It needs `Wick-Place`. Every id is checked first, and a failure leaves all of them deleted or none. It takes the admin token, or one with the role `titles`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/IDs'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/deletions:
    get:
      operationId: getDeletions
      tags: [Many titles at once]
      summary: Says what is left of deleted titles
      description: The last copy and record are gone when `revisions` is 0. That leaves out any `lost_folders`, which no wait would clear. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: title, in: query, schema: {type: string}, description: A title whose `lost_revisions_at` to look for.}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Deleting'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog/prune:
    post:
      operationId: pruneTitles
      tags: [Many titles at once]
      summary: Drops the copies of up to 2,000 titles, in all their revisions, and keeps their hashes
      description: It answers after some seconds, and says how far it has come. With `idle`, a member that does not answer gives 409. It takes the admin token.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/PruneRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Pruned'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/warm:
    post:
      operationId: warmTitles
      tags: [Many titles at once]
      summary: Pins up to 10,000 titles at the head of prewarm, in this order
      description: It takes the admin token, or one with the role `titles`.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/warm/prepared:
    post:
      operationId: prepareTitles
      tags: [Many titles at once]
      summary: Does the same for the ladders that the titles' profiles prepare
      description: It takes the admin token, or one with the role `titles`.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/warm/cancel:
    post:
      operationId: unpinTitles
      tags: [Many titles at once]
      summary: Takes titles off the head of prewarm
      description: It takes the admin token, or one with the role `titles`.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/IDs'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/titles/{id}/tracks:
    post:
      operationId: addTrack
      tags: [Tracks and ladders]
      summary: Adds subtitles or audio from a file, as a new revision that keeps the other tracks
      description: It answers once the file has been read. Adding the same file again only sets its labels and its place. A file that can't be read just now gets 424. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/NewTrack'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/TrackResult'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/titles/{id}/tracks/{track}:
    patch:
      operationId: setTrack
      tags: [Tracks and ladders]
      summary: Changes a track's labels, as a new revision
      description: The track is a rendition such as `audio2`, or a language that only one track has. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: track, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/TrackLabels'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/TrackResult'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    delete:
      operationId: removeTrack
      tags: [Tracks and ladders]
      summary: Takes a track out of a title, as a new revision
      description: It needs `Wick-Place`. The track's bytes go with the last revision that lists it. It takes the admin token, or one with the role `titles`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: track, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/TrackResult'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/profiles:
    get:
      operationId: listProfiles
      tags: [Tracks and ladders]
      summary: Lists the named ladders
      description: It takes the admin token, or one with the role `titles`.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Profiles'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/profiles/{name}:
    put:
      operationId: setProfile
      tags: [Tracks and ladders]
      summary: Defines a ladder
      description: It changes no title until that is imported again. It takes the admin token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/ProfileDefinition'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/NamedProfile'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    delete:
      operationId: deleteProfile
      tags: [Tracks and ladders]
      summary: Forgets a ladder
      description: Its titles keep their tracks. It takes the admin token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/catalog:
    post:
      operationId: importCatalog
      tags: [Imports]
      summary: Imports a catalogue, and waits for it
      description: 'With `Accept: application/x-ndjson`, the answer is lines of progress, and then a line with `result` or `failure`. It takes the admin token, or one with the role `titles`.'
      parameters:
        - {name: base, in: query, schema: {type: string}, description: The folder in which relative sources lie.}
        - {name: prefix, in: query, schema: {type: string}, description: An s3 URL whose videos are imported in place of a body.}
        - {name: profile, in: query, schema: {type: string}, description: 'In place of a body, the titles that have an earlier definition of this profile. Each gets the present one.'}
        - {name: ignore_column, in: query, schema: {type: array, items: {type: string}}, description: 'A column that wick does not read, as NAME, or as NAME=VALUE to make rows with another value bad. Any other filled one refuses the catalogue.'}
        - {name: confirm, in: query, schema: {type: string}, description: The code of an earlier refusal. It says that none of the new files which that named is a restricted film.}
        - {name: replace, in: query, schema: {type: boolean}, description: Other media under a known id becomes a new revision.}
        - {name: take, in: query, schema: {type: array, items: {type: string}}, description: The code of a new track that goes in. CODE=audio2 gives it the labels of that track.}
        - {name: leave, in: query, schema: {type: array, items: {type: string}}, description: 'The code of a new track that stays out, as if it had been removed.'}
        - {name: undelete, in: query, schema: {type: boolean}, description: Deleted ids come back as new revisions.}
        - {name: skip_bad, in: query, schema: {type: boolean}, description: Import the good rows and list the rest.}
        - {name: reencode, in: query, schema: {type: boolean}, description: 'With `replace`, the same media becomes a new revision too.'}
        - {name: dry_run, in: query, schema: {type: boolean}, description: 'Say what would change, and change nothing.'}
        - {name: stage, in: query, schema: {type: boolean}, description: 'Like `replace`, but viewers get no new revision until it is promoted.'}
        - {name: defaults, in: query, schema: {type: boolean}, description: 'Import as `wick up --catalog` does. Known titles keep their names, popularity and dates, and get only a date that they never had.'}
        - {$ref: '#/components/parameters/protect'}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: false, content: {text/csv: {schema: {type: string, description: A catalogue of up to 32 MiB.}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/ImportResult'}}, application/x-ndjson: {schema: {type: string, description: Each line is an ImportEvent.}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/imports:
    post:
      operationId: startImport
      tags: [Imports]
      summary: Imports a catalogue in the background
      description: Whatever is decided about a title after this request stands. The import fails if its token is revoked meanwhile. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: base, in: query, schema: {type: string}, description: The folder in which relative sources lie.}
        - {name: prefix, in: query, schema: {type: string}, description: An s3 URL whose videos are imported in place of a body.}
        - {name: profile, in: query, schema: {type: string}, description: 'In place of a body, the titles that have an earlier definition of this profile. Each gets the present one.'}
        - {name: ignore_column, in: query, schema: {type: array, items: {type: string}}, description: 'A column that wick does not read, as NAME, or as NAME=VALUE to make rows with another value bad. Any other filled one refuses the catalogue.'}
        - {name: confirm, in: query, schema: {type: string}, description: The code of an earlier refusal. It says that none of the new files which that named is a restricted film.}
        - {name: replace, in: query, schema: {type: boolean}, description: Other media under a known id becomes a new revision.}
        - {name: take, in: query, schema: {type: array, items: {type: string}}, description: The code of a new track that goes in. CODE=audio2 gives it the labels of that track.}
        - {name: leave, in: query, schema: {type: array, items: {type: string}}, description: 'The code of a new track that stays out, as if it had been removed.'}
        - {name: undelete, in: query, schema: {type: boolean}, description: Deleted ids come back as new revisions.}
        - {name: skip_bad, in: query, schema: {type: boolean}, description: Import the good rows and list the rest.}
        - {name: reencode, in: query, schema: {type: boolean}, description: 'With `replace`, the same media becomes a new revision too.'}
        - {name: dry_run, in: query, schema: {type: boolean}, description: 'Say what would change, and change nothing.'}
        - {name: stage, in: query, schema: {type: boolean}, description: 'Like `replace`, but viewers get no new revision until it is promoted.'}
        - {name: defaults, in: query, schema: {type: boolean}, description: 'Import as `wick up --catalog` does. Known titles keep their names, popularity and dates, and get only a date that they never had.'}
        - {$ref: '#/components/parameters/protect'}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: false, content: {text/csv: {schema: {type: string, description: A catalogue of up to 32 MiB.}}}}
      responses:
        "202": {description: Accepted, content: {application/json: {schema: {$ref: '#/components/schemas/Import'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    get:
      operationId: listImports
      tags: [Imports]
      summary: Lists the imports that any node is running
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Imports'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/imports/{id}:
    get:
      operationId: getImport
      tags: [Imports]
      summary: Follows an import through any node
      description: 'After a 404, its node has restarted: start it again, and other nodes keep what they have read. A node forgets an import that has ended only once later ones, and the titles that their results list, number 1,000,000. It takes the admin token, or one with the role `titles`.'
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Import'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    delete:
      operationId: cancelImport
      tags: [Imports]
      summary: Stops an import
      description: The titles that have gone in stay. The state is still `running` if the import is committing some, and it ends after that. It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Import'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/imports/{id}/titles:
    get:
      operationId: getImportTitles
      tags: [Imports]
      summary: Says how far an import has come with each row that has a source
      description: It takes the admin token, or one with the role `titles`.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer}, description: How many to skip.}
        - {name: limit, in: query, schema: {type: integer}, description: 'From 1 to 10,000. The default is 1,000.'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/ImportTitles'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/sign:
    post:
      operationId: signTitle
      tags: [Signed URLs]
      summary: Gives the signed path of a title
      description: It takes the admin token, or one with the role `sign`.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/SignRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Signed'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/titles/{id}/preview:
    get:
      operationId: signForThisNode
      tags: [Signed URLs]
      summary: Gives a path that works for 15 minutes, on this node alone
      description: It needs no majority. It takes the admin token.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Signed'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/subjects/revoke:
    post:
      operationId: revokeSubjects
      tags: [Signed URLs]
      summary: Ends the URLs that were signed for up to 1,000 accounts so far
      description: Later ones work. It takes the admin token, or one with the role `sign`. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Subjects'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/RevokedSubjects'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/keys:
    get:
      operationId: listKeys
      tags: [Signed URLs]
      summary: Lists the signing keys
      description: It takes the admin token.
      parameters:
        - {name: secrets, in: query, schema: {type: integer, enum: [1]}, description: Give their secrets too.}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Keys'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/keys/rotate:
    post:
      operationId: rotateKeys
      tags: [Signed URLs]
      summary: Brings in a new signing key
      description: It needs `Wick-Place`. It takes the admin token. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: false, content: {application/json: {schema: {$ref: '#/components/schemas/RotateRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/Keys'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/webhooks:
    get:
      operationId: listWebhooks
      tags: [Webhooks]
      summary: Lists the webhooks, and says why any fails
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Webhooks'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/webhooks/{name}:
    post:
      operationId: addWebhook
      tags: [Webhooks]
      summary: Has a URL told of changes to titles
      description: Only this answer has the secret that signs its events. It takes the admin token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/WebhookRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Webhook'}}}}
        default: {$ref: '#/components/responses/Refusal'}
      callbacks: {event: {$ref: '#/components/callbacks/event'}}
    delete:
      operationId: removeWebhook
      tags: [Webhooks]
      summary: Ends a webhook, and its undelivered events
      description: It takes the admin token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/tokens:
    get:
      operationId: listTokens
      tags: [Tokens and the secret]
      summary: Lists every token but the admin's
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/NamedTokens'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/tokens/{name}:
    post:
      operationId: createToken
      tags: [Tokens and the secret]
      summary: Makes a token that has one role
      description: It needs `Wick-Place`. It takes the admin token.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: role, in: query, schema: {type: string, enum: [titles, sign, worker, edge]}, description: The default is `titles`.}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Token'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    delete:
      operationId: revokeToken
      tags: [Tokens and the secret]
      summary: Ends a named token and the URLs that it has signed, and lists the other tokens
      description: It takes the admin token. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: grace, in: query, schema: {type: integer}, description: Seconds for which its URLs still play. The token itself ends at once.}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/NamedTokens'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/token/rotate:
    post:
      operationId: rotateToken
      tags: [Tokens and the secret]
      summary: Gives a new admin token
      description: It takes the admin token. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: false, content: {application/json: {schema: {$ref: '#/components/schemas/RotateRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/Token'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/authorities:
    post:
      operationId: beginRotation
      tags: [Tokens and the secret]
      summary: Stores what nodes on new cluster files can't derive
      description: It is the first step of `wick secret rotate`, and needs the operator's cluster file too. It takes the admin token. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/AuthorityRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{type: object}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
    put:
      operationId: finishRotation
      tags: [Tokens and the secret]
      summary: Ends all other authorities, and rotates the admin token and the signing keys
      description: It is `wick secret rotate --finish`, and needs the operator's cluster file too. It takes the admin token. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/AuthorityRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/RotationResult'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/status:
    get:
      operationId: getStatus
      tags: [Monitoring]
      summary: Gives the coordinator, its epoch and a few counts
      description: It needs no majority while the node's read lease lasts. It takes the admin token, or one with the role `titles`.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Status'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/cluster:
    get:
      operationId: getCluster
      tags: [Monitoring]
      summary: Gives what `wick status` shows
      description: It takes the admin token.
      parameters:
        - {name: health, in: query, schema: {type: integer, enum: [1]}, description: 'Ask every node, for `setbacks`, `unreached` and `attention`.'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Cluster'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/node:
    get:
      operationId: getNode
      tags: [Monitoring]
      summary: Describes the node that answers
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Process'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/workers:
    get:
      operationId: listWorkers
      tags: [Monitoring]
      summary: Lists the workers that are up
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Workers'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/starts:
    get:
      operationId: getStarts
      tags: [Monitoring]
      summary: Gives the start times of the last five minutes
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Starts'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/traffic:
    get:
      operationId: getTraffic
      tags: [Monitoring]
      summary: Gives the viewers, the bytes sent and the bytes read from sources, now and by the hour
      description: It takes the admin token.
      parameters:
        - {name: hours, in: query, schema: {type: integer}, description: 'From 1 to 1,488. The default is 24.'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Traffic'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/story:
    get:
      operationId: getStory
      tags: [Monitoring]
      summary: Gathers one viewer's requests from all nodes, and says why it waited
      description: It takes the admin token.
      parameters:
        - {name: viewer, in: query, schema: {type: string}, description: 'Its ticket, a URL with that, the id in that, its subject, its CMCD session id, or its IP address.'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Story'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/troubled-viewers:
    get:
      operationId: listTroubledViewers
      tags: [Monitoring]
      summary: Lists the last 100 viewers who were late, stalled or refused
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/TroubledViewers'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/nodes:
    post:
      operationId: addNode
      tags: [Nodes]
      summary: Adds a member
      description: Leave its id out, since the cluster gives that. It takes the admin token.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/Member'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Member'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/nodes/{id}:
    delete:
      operationId: removeNode
      tags: [Nodes]
      summary: Removes a member that has been drained
      description: It takes the admin token.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: force, in: query, schema: {type: integer, enum: [1]}, description: 'Remove a node that is down, whatever it holds.'}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/zones:
    patch:
      operationId: setZones
      tags: [Nodes]
      summary: Puts hosts in zones
      description: Repair then moves the copies that share one. It takes the admin token.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/ZonesRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/nodes/{id}/drain:
    put:
      operationId: drainNode
      tags: [Nodes]
      summary: Begins to move a node's copies to others
      description: It takes the admin token.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
    delete:
      operationId: undrainNode
      tags: [Nodes]
      summary: Puts a node back in service
      description: It takes the admin token.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/nodes/{id}/lost-folders:
    delete:
      operationId: forgetLostFolders
      tags: [Nodes]
      summary: Takes the operator's word that a node's lost folders are gone for good
      description: It takes the admin token.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/node/restart:
    post:
      operationId: restartNode
      tags: [Nodes]
      summary: Restarts the node that answers, and describes the process that ends
      description: It gives 409 if the others could not commit without it, and 503 if there is no coordinator. It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Process'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/prewarm/pause:
    post:
      operationId: pausePrewarm
      tags: [Nodes]
      summary: Stops background prewarm
      description: It takes the admin token.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/prewarm/resume:
    post:
      operationId: resumePrewarm
      tags: [Nodes]
      summary: Resumes background prewarm
      description: It takes the admin token.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/read-lease:
    get:
      operationId: getReadLease
      tags: [Nodes]
      summary: Gives the length of the read lease
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/ReadLease'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    put:
      operationId: setReadLease
      tags: [Nodes]
      summary: Sets the length of the read lease
      description: It answers once no node holds a longer one. It takes the admin token.
      parameters:
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/ReadLease'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/ReadLease'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/config:
    get:
      operationId: listSettings
      tags: [Settings]
      summary: Gives what `wick config` shows
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Settings'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/config/{name}:
    put:
      operationId: setSetting
      tags: [Settings]
      summary: Gives a setting a value for the whole cluster, and lists them all
      description: It needs `Wick-Place`, unless the value only takes access away. It takes the admin token. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/SettingRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/Settings'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
    delete:
      operationId: unsetSetting
      tags: [Settings]
      summary: Has the nodes go by their flags again
      description: It needs `Wick-Place`. It takes the admin token. It answers once the change holds on every node, so allow it a minute.
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {$ref: '#/components/parameters/place'}
        - {$ref: '#/components/parameters/idempotencyKey'}
      responses:
        "200": {description: OK, content: {application/json: {schema: {allOf: [{$ref: '#/components/schemas/Settings'}, {$ref: '#/components/schemas/Unconfirmed'}]}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/ledger:
    get:
      operationId: getBackup
      tags: [Backups and recovery]
      summary: Gives a backup of the ledger
      description: It takes the admin token.
      responses:
        "200": {description: OK, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: restoreBackup
      tags: [Backups and recovery]
      summary: Merges a backup into the ledger
      description: Only the operator's cluster file opens one. It takes the admin token.
      requestBody: {required: true, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/RestoreResult'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/recovery:
    get:
      operationId: getRemains
      tags: [Backups and recovery]
      summary: Says what the node has of the ledger
      description: It is for wick's own commands, which call the peer port with the operator's certificate. No token will do.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/Remains'}}}}
        default: {$ref: '#/components/responses/Refusal'}
    post:
      operationId: acceptLoss
      tags: [Backups and recovery]
      summary: Has the node recover the cluster without a majority of folders
      description: It is for wick's own commands, which call the peer port with the operator's certificate. No token will do.
      parameters:
        - {name: others, in: query, schema: {type: integer, enum: [1]}, description: Nodes that are not among the members may still be running.}
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/MembersRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/recovery/found:
    post:
      operationId: foundCluster
      tags: [Backups and recovery]
      summary: Has a new node begin a cluster
      description: It is for wick's own commands, which call the peer port with the operator's certificate. No token will do.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/MembersRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/recovery/revoke:
    post:
      operationId: revokeOthers
      tags: [Backups and recovery]
      summary: Ends the certificate of every id up to the given one, unless it is a member's
      description: It is for wick's own commands, which call the peer port with the operator's certificate. No token will do.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/OthersRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/recovery/reopen:
    post:
      operationId: reopen
      tags: [Backups and recovery]
      summary: Has a recovered cluster serve media without a backup
      description: It lists the archive and outwaits given-up nodes, however long that takes. It is for wick's own commands, which call the peer port with the operator's certificate. No token will do.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/ReopenResult'}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/recovery/serve:
    post:
      operationId: serveAgain
      tags: [Backups and recovery]
      summary: Has a recovered cluster serve media, once the takedowns since its backup have been repeated
      description: It is for wick's own commands, which call the peer port with the operator's certificate. No token will do.
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object}}}}
        default: {$ref: '#/components/responses/Refusal'}
  /api/v1/recovery/absent:
    post:
      operationId: accountForNodes
      tags: [Backups and recovery]
      summary: Tells a recovered cluster of the nodes that may have taken no part, and of what became of them
      description: It is for wick's own commands, which call the peer port with the operator's certificate. No token will do.
      requestBody: {required: true, content: {application/json: {schema: {$ref: '#/components/schemas/AbsentNodesRequest'}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: '#/components/schemas/AbsentNodes'}}}}
        default: {$ref: '#/components/responses/Refusal'}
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
    AbsentNodes:
      type: object
      description: Lists those that took no part in a recovery, and are not accounted for.
      properties:
        may_serve: {type: array, items: {type: string}, description: 'May hold a read lease of an unknown length, so takedowns act but fail.'}
        unread_disks: {type: array, items: {type: string}, description: 'No members any more, and their disks may have takedowns that the cluster lacks.'}
    AbsentNodesRequest:
      type: object
      description: What the operator knows of the nodes that may have taken no part in a recovery.
      properties:
        heard: {type: array, items: {$ref: '#/components/schemas/Member'}, description: Lists every node that may have data. Only the first request of a recovery needs it.}
        ready: {type: array, items: {type: string}, description: Names the members that were seen to be ready in this history. The coordinator may not know that yet.}
        "off": {type: array, items: {type: string}, description: Names nodes that are switched off.}
        ignore: {type: array, items: {type: string}, description: 'Names nodes that are no members any more, and whose disks are not to be read.'}
    Audience:
      type: object
      description: Estimates how many viewers all slots could carry at once, with what is saved now. Each figure is at most MostViewers.
      required: [whole_ladder, none_refused]
      properties:
        whole_ladder: {type: integer}
        none_refused: {type: integer}
    AuthorityRequest:
      type: object
      description: A step in the rotation of the cluster's secret.
      required: [authority]
      properties:
        authority: {type: string}
        grace: {type: number, description: Seconds.}
        endorsement: {type: string, format: byte, description: 'The outgoing secret''s signature of the authority, for workers that miss the rotation.'}
    AwaitedServe:
      type: object
      description: Says that a recovered cluster has its backup, and that no surviving ledger or disk was as new.
      properties:
        backup_made: {type: string, format: date-time, description: Left out if the backup does not say.}
    Backups:
      type: object
      description: Describes the scheduled backups.
      required: [location, every]
      properties:
        location: {type: string}
        every: {type: number, description: Seconds.}
        last: {type: string, format: date-time, description: 'When the newest was made, and `age` how many seconds ago. They are absent until there is one.'}
        age: {type: number}
        bytes: {type: integer, format: int64}
        failure: {type: string, description: 'Says at which node the last attempt failed, and why.'}
    BadRow:
      type: object
      description: A row that was left out.
      required: [cause]
      properties:
        line: {type: integer}
        id: {type: string}
        cause: {type: string}
    BrokenTitle:
      type: object
      description: A revision, and the lasting fault that a node met in its source.
      required: [id, node, reason]
      properties:
        id: {type: string}
        node: {type: string}
        reason: {type: string}
    ByClass:
      type: object
      description: A count for each class of work.
      required: [playback, lookahead, prewarm]
      properties:
        playback: {type: integer}
        lookahead: {type: integer}
        prewarm: {type: integer}
    Change:
      type: object
      description: What an import would do to one title.
      required: [id, outcome]
      properties:
        id: {type: string}
        outcome: {type: string, enum: [added, updated, replaced]}
    ChangedTitle:
      type: object
      description: A title in full, after a change.
      required: [id, revision, name, duration, popularity, segments, segment_duration, state]
      properties:
        id: {type: string}
        revision: {type: integer}
        name: {type: string}
        duration: {type: number, description: Seconds.}
        popularity: {type: number}
        segments: {type: integer, description: In each rendition.}
        segment_duration: {type: number, description: 'That of every segment but the last and those beside a cue, in seconds.'}
        state: {type: string, enum: [available, withdrawn, embargoed, expired, staged, deleted]}
        available_from: {type: string, format: date-time}
        available_until: {type: string, format: date-time}
        protected: {type: boolean, description: It plays only encrypted.}
        staged: {type: boolean, description: Only a preview plays this revision.}
        live_revision: {type: integer, description: The one that viewers get while another is staged.}
        source: {type: string, description: Without password or query.}
        locations: {type: array, items: {type: string}, description: 'Lists every place at which that file is known, with `source` first. Any one of them will do.'}
        source_digested: {type: boolean, description: 'Says that the source has been read through, so that a touch or a move costs nothing.'}
        layout: {type: string, description: What its import was told of the source's audio channels.}
        profile: {type: string}
        start: {type: number, description: 'Seconds of the master to skip; in a change, this and the next two need a source, and 0 removes each.'}
        end: {type: number, description: The second of the master at which the title ends.}
        loudness: {type: number, description: 'The target in LUFS, such as -23.'}
        cues: {type: array, items: {type: number}, description: 'Seconds of the master, for advertisements; an empty list removes them.'}
        tracks_removed: {type: boolean, description: It lacks some that its source has.}
        usage: {allOf: [{$ref: '#/components/schemas/Usage'}], description: Only if it is asked for.}
        encoder: {type: string}
        tracks: {type: array, items: {$ref: '#/components/schemas/Track'}}
        keys: {type: array, items: {$ref: '#/components/schemas/KeyInUse'}}
        revisions: {type: array, items: {type: integer}, description: Those that are not deleted.}
        saved: {type: object, additionalProperties: {type: string}, description: 'Has, for each rendition, one character a segment: 1 if it is saved, else 0.'}
        out_of_reach: {type: object, additionalProperties: {type: array, items: {type: integer}}, description: 'Has, for each rendition, the saved segments that only the nodes in the request''s "down" hold.'}
        saved_segments: {type: integer}
        saved_bytes: {type: integer, format: int64, description: Of one copy.}
        lone_copies: {type: integer, description: 'Counts the saved segments that have lost one of their two copies, and wait for repair.'}
        health: {$ref: '#/components/schemas/Health'}
        prepared: {type: array, items: {$ref: '#/components/schemas/PreparedLadder'}, description: Has the ladders that idle slots make. `saved` and its totals leave their segments out.}
        unsettled: {type: string, description: 'Says why a rotation of the admin token must be repeated, with the new token, before it is final.'}
    Cluster:
      type: object
      description: 'The full picture: the status, and every node.'
      required: [node, coordinator, epoch, nodes_up, leases, under_replicated, workers, fleet, titles, saved_segments, prewarm_paused, restoring, version, newest_version, warming, profile, queued, claimed, door_closed, ladders, nodes, failures, history, room, read_lease_left]
      properties:
        node: {type: string}
        coordinator: {type: string}
        epoch: {type: integer, format: int64}
        nodes_up: {type: integer}
        leases: {type: integer}
        under_replicated: {type: integer}
        workers: {type: integer}
        fleet: {$ref: '#/components/schemas/Fleet'}
        titles: {type: integer}
        saved_segments: {type: integer, format: int64}
        prewarm_paused: {type: boolean}
        restoring: {type: boolean, description: 'A backup is being merged in, or was cut short.'}
        recovered: {type: boolean, description: 'Says that the cluster went on after a loss, and `awaits_restore` that it serves no media yet.'}
        awaits_restore: {type: boolean}
        serves_restored: {type: boolean, description: Comes with `awaits_restore` while a large restore has opened the titles that have their records.}
        awaits_serve: {allOf: [{$ref: '#/components/schemas/AwaitedServe'}], description: 'Comes with `awaits_restore` once the backup is in, and only the operator''s word is missing.'}
        may_serve: {type: array, items: {type: string}, description: 'May hold a read lease of an unknown length, so takedowns act but fail.'}
        unread_disks: {type: array, items: {type: string}, description: 'No members any more, and their disks may have takedowns that the cluster lacks.'}
        disputed: {type: array, items: {type: string}, description: 'Lists up to 1,000 titles that two ledgers decided differently, in an unknown order. The stricter value acts, and the cluster''s own media plays, until an operator decides again.'}
        doubles: {type: array, items: {$ref: '#/components/schemas/Double'}, description: 'Lists up to 1,000 titles that play a restricted title''s film without its restrictions. It comes with `attention`.'}
        half_rotated: {type: boolean, description: 'Says that a rotation of the secret is under way, or was cut short.'}
        outdated_files: {type: array, items: {type: string}, description: Lists the hosts whose cluster file still trusts a secret that has ended. It needs `health`.}
        failing_webhooks: {type: array, items: {type: string}, description: Names those that have an event which could not be delivered yet.}
        removal_in_doubt: {type: array, items: {type: string}, description: Lists the members that a lost ledger may have removed. They serve no viewers.}
        removed_with_secret: {type: array, items: {type: string}, description: Lists the removed nodes whose cluster file still has the secret.}
        blank: {type: boolean, description: Says that this node's ledger is empty.}
        empty: {type: array, items: {type: string}, description: 'Lists the nodes that answer and have no log, and so no vote. It comes with `attention`, if there is no coordinator.'}
        version: {type: integer, description: That of the formats that the cluster writes. It rises once every node reads a higher one. `newest_version` is the highest that the answering node reads.}
        newest_version: {type: integer}
        warming: {type: array, items: {type: string}, description: Lists the titles that are pinned at the head of prewarm and not yet whole.}
        prepared: {type: array, items: {$ref: '#/components/schemas/PreparedShare'}, description: Lists the prepared forms that viewers are offered.}
        lost_folders: {type: array, items: {type: string}, description: 'Lists the nodes with a folder that is out of reach, and may have copies of deleted titles.'}
        deleting: {allOf: [{$ref: '#/components/schemas/Deleting'}], description: 'Set until the last copy and record of every deleted title is gone, but for those.'}
        profile: {$ref: '#/components/schemas/Profile'}
        queued: {$ref: '#/components/schemas/ByClass'}
        claimed: {type: number, description: The share of the live slots that admitted viewers need.}
        door_closed: {type: boolean, description: Viewers who would add cold work are refused.}
        too_costly: {type: integer, description: Counts those in `ladders` whose titles' higher renditions even idle slots could not encode at the pace of play.}
        ladders: {type: object, additionalProperties: {type: integer}, description: 'Counts the new viewers of about the last minute by the top of their ladder, such as "480p".'}
        nodes: {type: array, items: {$ref: '#/components/schemas/Node'}}
        failures: {type: array, items: {$ref: '#/components/schemas/Failure'}}
        broken: {type: array, items: {$ref: '#/components/schemas/BrokenTitle'}, description: 'Lists the titles whose sources have failed, and are not proved mended.'}
        suspect: {type: array, items: {type: string}, description: 'Lists the titles that a machine which made wrong bytes worked on, until they are encoded again.'}
        unready: {type: string, description: '`unready`, `history` and `apart` are the answering node''s, as in Process.'}
        history: {type: string}
        apart: {type: array, items: {type: string}}
        partial: {type: string, description: 'Says why the coordinator''s part (slots, queues, faults, failures) is missing, if it is.'}
        room: {$ref: '#/components/schemas/Room'}
        backups: {allOf: [{$ref: '#/components/schemas/Backups'}], description: Absent if none are scheduled.}
        settings: {type: array, items: {$ref: '#/components/schemas/Setting'}, description: Those of `wick config`.}
        shares: {type: array, items: {$ref: '#/components/schemas/Share'}, description: Absent while the coordinator runs the only queue.}
        zones: {allOf: [{$ref: '#/components/schemas/Zones'}], description: Absent if no host has a zone.}
        setbacks: {type: array, items: {$ref: '#/components/schemas/Setback'}, description: 'Only /api/v1/cluster?health=1 has these, since it asks every node.'}
        unreached: {type: array, items: {type: string}, description: Nodes that the answering one can't reach.}
        attention: {type: array, items: {type: string}, description: 'All that is wrong, gravest first.'}
        read_lease_left: {type: number, description: The seconds for which the node that answers would go on serving without a majority.}
    Deleting:
      type: object
      description: What is left of deleted titles.
      required: [revisions, nodes]
      properties:
        revisions: {type: integer}
        nodes: {type: array, items: {type: string}, description: Those that may still have copies.}
        archive: {type: boolean, description: The archive may still have copies.}
        working: {type: boolean, description: False once all is erased but the `remains`.}
        remains: {type: array, items: {$ref: '#/components/schemas/Leftover'}}
        lost_folders: {type: array, items: {$ref: '#/components/schemas/LostFolder'}, description: 'Given only at /catalog/deletions. The other fields say nothing of these folders, since no wait would end.'}
        lost_revisions_at: {type: array, items: {type: string}, description: Names the nodes and the archive's folders that have a revision of the `title` which a recovery lost.}
    Double:
      type: object
      description: A title that a folder's import made of another title's film.
      required: [id, of]
      properties:
        id: {type: string}
        of: {type: string}
    Entry:
      type: object
      description: One viewer's request, and one line of the access log. It holds no signature, ticket or query.
      required: [v, time, node, method, status, wait_ms]
      properties:
        v: {type: integer}
        time: {type: string, format: date-time, description: When the request arrived.}
        node: {type: string}
        viewer: {type: string, description: The id inside the viewer's ticket.}
        subject: {type: string, description: The account that the URL was signed for.}
        session: {type: string, description: The player's CMCD session id.}
        address: {type: string, description: 'The nearest that is no trusted proxy''s; of IPv6, the /64.'}
        agent: {type: string, description: 'The User-Agent, only where a title is opened.'}
        method: {type: string}
        path: {type: string, description: From /titles/ onward; left out if it is not a path of wick's.}
        status: {type: integer}
        bytes: {type: integer, description: 'The length of the reply''s body, so 0 for a HEAD.'}
        reason: {type: string, description: 'Why the request was refused, as in the metric wick_origin_refusals_total.'}
        message: {type: string, description: The refusal in words.}
        left: {type: boolean, description: The viewer hung up before the reply began.}
        start: {type: string, description: 'Of a segment: warm if it was saved before the request, and else cold.'}
        unsaved: {type: boolean, description: The segment was sent before it was saved.}
        begins: {type: boolean, description: 'Playback begins with this segment, at the start or after a seek.'}
        starved: {type: boolean, description: The player says that its buffer ran dry since its last request.}
        buffer_ms: {type: number, description: What the player says that it has left to play.}
        late: {type: boolean, description: 'Says that a start took longer than promised, or another request longer than the player''s buffer lasts.'}
        wait_ms: {type: number, description: Until the reply began.}
        send_ms: {type: number, description: From then until the network had taken all of it.}
        queue_ms: {type: number, description: How long the segment's encode waited for a slot. That may have begun before the request.}
        encode_ms: {type: number}
        copy_ms: {type: number, description: To store the segment on two nodes.}
        commit_ms: {type: number, description: To record it in the ledger.}
        fetch_ms: {type: number, description: 'To read it from a disk, another node or the archive.'}
    Error:
      type: object
      description: The body of every refusal.
      required: [status, error]
      properties:
        status: {type: integer}
        error: {type: string}
        token_sealed: {type: string, format: byte, description: 'A random token, sealed to the operator.'}
        token_salt: {type: string, description: Of a token that derives from the secret.}
        token_check: {type: string, format: byte, description: The start of the token's SHA-256.}
        titles: {type: array, items: {type: string}, description: 'Comes with a 412, and has the first 10,000 that keep what a later decision gave them.'}
        result: {allOf: [{$ref: '#/components/schemas/ImportResult'}], description: Comes with a 412 if all the rest of an import went in.}
    Event:
      type: object
      description: The body of a request to a webhook, in the form of Standard Webhooks.
      required: [type, timestamp, data]
      properties:
        type: {type: string, enum: [title.ready, title.broken, title.warm, title.withdrawn, title.gone, catalog.resync]}
        timestamp: {type: string, format: date-time, description: When the coordinator noticed it.}
        data: {$ref: '#/components/schemas/EventData'}
    EventData:
      type: object
      description: Names the title that an event is about. In a catalog.resync, the id is empty.
      required: [id]
      properties:
        id: {type: string}
        revision: {type: integer, description: 'The one that viewers get; for title.warm, the one that was warmed.'}
        reason: {type: string, description: 'Withdrawn, embargoed, expired, staged or lost; or what is wrong with its source.'}
    Failure:
      type: object
      description: A segment that could not be made.
      required: [segment, reason, retry_in]
      properties:
        segment: {type: string}
        reason: {type: string}
        retry_in: {type: number, description: Seconds.}
    Finding:
      type: object
      description: One time that a viewer waited or was refused.
      required: [time, kind, seconds, cause, text]
      properties:
        time: {type: string, format: date-time}
        kind: {type: string, enum: [start, slow, stall, refusal]}
        seconds: {type: number}
        cause: {type: string, description: 'A refusal''s reason, or what took most of the time: admission, queue, encode, copy, commit, fetch, send, refused (earlier attempts), unmade (the segment did not come), node (the node itself), or elsewhere (wick answered in time).'}
        text: {type: string}
    Flag:
      type: object
      description: One value of a flag, and the nodes that have it.
      required: [value, nodes]
      properties:
        value: {type: array, items: {type: string}}
        default: {type: boolean}
        nodes: {type: array, items: {type: string}}
    Fleet:
      type: object
      description: Sums up the workers, of which there may be thousands.
      required: [slots, busy, slots_wanted, out_of_service]
      properties:
        slots: {type: integer, description: Of the workers that are in service.}
        busy: {allOf: [{$ref: '#/components/schemas/ByClass'}], description: Their slots in use.}
        slots_wanted: {type: integer, description: What members and workers together would need to give every viewer the whole ladder.}
        out_of_service: {type: integer}
        examples: {type: array, items: {$ref: '#/components/schemas/Worker'}, description: Up to 64 of those that are out of service.}
        carries: {allOf: [{$ref: '#/components/schemas/Audience'}], description: 'Left out while no title plays, and for a few seconds after an election.'}
    Found:
      type: object
      description: The most popular of the titles that match a search.
      required: [titles, matches]
      properties:
        titles: {type: array, items: {$ref: '#/components/schemas/Title'}}
        matches: {type: integer}
    GivenKey:
      type: object
      description: A content key that the caller has. Its values are hexadecimal.
      required: [kid, key]
      properties:
        tracks: {type: string, enum: [audio, sd, hd, uhd], description: 'Audio, sd, hd or uhd. A key without it is for all the tracks that have no other, but uhd then shares the key of hd.'}
        kid: {type: string}
        key: {type: string}
        iv: {type: string}
    Health:
      type: object
      description: Says whether a title is known to be in trouble.
      required: [state]
      properties:
        state: {type: string, enum: [ok, degraded, broken, unknown], description: 'A degraded title lacks a second copy of some segments, or has a failure that may pass. A broken one has segments that can''t be made.'}
        reason: {type: string, description: 'With ok, any gaps in the audio that the import missed.'}
    IDs:
      type: object
      description: Names titles. An id such as film~1 names one revision. A change is made to all of them. After a 412 it was made to all but the titles which that lists, and after any other 4xx to none. After a 503 it may have been made, and is safe to repeat.
      required: [ids]
      properties:
        ids: {type: array, items: {type: string}, description: 'Up to 500,000 unless the operation states a lower limit, in up to 32 MiB.'}
    Import:
      type: object
      description: An import that a node runs, or has run.
      required: [id, state]
      properties:
        id: {type: string}
        state: {type: string, enum: [running, done, failed, cancelled]}
        sources: {type: integer}
        probed: {type: integer, description: 'Those that have been read, or found bad.'}
        imported: {type: integer, description: Those that are durable.}
        bad: {type: integer}
        bytes_read: {type: integer, format: int64}
        fraction: {type: number, description: 'Goes from 0 to 1. Each source has an equal share of it, which fills as that is read.'}
        result: {$ref: '#/components/schemas/ImportResult'}
        failure: {$ref: '#/components/schemas/Error'}
    ImportEvent:
      type: object
      description: One line of an import's report. The last has `result` or `failure`.
      properties:
        sources: {type: integer}
        probed: {type: integer, description: 'Those that have been read, or found bad.'}
        imported: {type: integer, description: Those that are durable.}
        bad: {type: integer}
        bytes_read: {type: integer, format: int64}
        fraction: {type: number, description: 'Goes from 0 to 1. Each source has an equal share of it, which fills as that is read.'}
        result: {$ref: '#/components/schemas/ImportResult'}
        failure: {$ref: '#/components/schemas/Error'}
    ImportResult:
      type: object
      description: Says what an import did. Its lists end at 10,000.
      required: [added, updated, unchanged, replaced, skipped]
      properties:
        added: {type: integer}
        updated: {type: integer}
        unchanged: {type: integer}
        replaced: {type: integer}
        skipped: {type: integer}
        left_out: {type: array, items: {$ref: '#/components/schemas/BadRow'}}
        taken: {type: array, items: {$ref: '#/components/schemas/Taken'}}
        unverified: {type: integer, description: Counts the updated and unchanged titles whose source may have other content than before.}
        outdated: {type: integer, description: 'Counts those that keep an earlier release''s recipe, or that a replacement left with an older encoder.'}
        outdated_ids: {type: array, items: {type: string}}
        overtaken: {type: array, items: {type: string}, description: 'Has the titles that keep a name, popularity or date that was set after the import''s place.'}
        differing: {type: integer, description: Counts the titles that an import of defaults left with other values than their rows have.}
        differing_ids: {type: array, items: {type: string}}
        changes: {type: array, items: {$ref: '#/components/schemas/Change'}, description: Only of a dry run.}
        notes: {type: array, items: {type: string}, description: Such as which files were passed over.}
    ImportTitle:
      type: object
      description: How far an import has come with one row.
      required: [id, state]
      properties:
        id: {type: string}
        state: {type: string, enum: [waiting, reading, read, imported, bad, not_imported], description: 'One that is read waits to be committed; one is not_imported if the import ended first, or was a dry run.'}
        bytes_read: {type: integer, format: int64}
        size: {type: integer, format: int64, description: 'Of its source, once that is being read.'}
        cause: {type: string, description: Of a bad row.}
    ImportTitles:
      type: object
      description: A run of an import's titles, in the order in which they are read.
      required: [titles, total]
      properties:
        titles: {type: array, items: {$ref: '#/components/schemas/ImportTitle'}}
        total: {type: integer}
    Imports:
      type: object
      description: Lists those that are running.
      required: [imports]
      properties:
        imports: {type: array, items: {$ref: '#/components/schemas/Import'}}
        silent: {type: array, items: {type: string}, description: Names the nodes that did not say which they run.}
    Job:
      type: object
      description: One such segment.
      required: [rendition, index, class]
      properties:
        rendition: {type: string}
        index: {type: integer}
        class: {type: string, enum: [playback, lookahead, prewarm]}
        node: {type: string, description: Empty while it is queued.}
    Jobs:
      type: object
      description: Lists the segments of a title that are queued or being encoded.
      required: [jobs]
      properties:
        jobs: {type: array, items: {$ref: '#/components/schemas/Job'}}
    Key:
      type: object
      description: One signing key.
      required: [id]
      properties:
        id: {type: string}
        secret: {type: string, description: Hex; only if asked for.}
        retires: {type: string, format: date-time}
    KeyInUse:
      type: object
      description: What is public about one of a protected title's keys.
      required: [scheme, tracks, kid, systems]
      properties:
        scheme: {type: string, enum: [cbcs, cenc]}
        tracks: {type: string, enum: [audio, sd, hd, uhd]}
        kid: {type: string}
        iv: {type: string, description: Only cbcs has a constant one.}
        systems: {type: array, items: {type: string}}
    KeyServer:
      type: object
      description: Speaks SPEKE 2.
      required: [url]
      properties:
        url: {type: string, description: 'For a token for titles, it must lie below a --source-prefix.'}
        headers: {type: object, additionalProperties: {type: string}}
        new_keys: {type: boolean, description: Asks even for a title that already has keys from the same request.}
    Keys:
      type: object
      description: Lists the signing keys that work, the current one first.
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: '#/components/schemas/Key'}}
    Leftover:
      type: object
      description: What could not be erased from one folder of the archive.
      required: [folder, objects, reason]
      properties:
        folder: {type: string}
        revisions: {type: array, items: {type: string}, description: Left out if it may be any that was deleted.}
        objects: {type: integer, description: 'Those that were seen, with their old versions.'}
        reason: {type: string}
    LostFolder:
      type: object
      description: A node's folder that is out of the cluster's reach, and has copies of deleted titles if it still exists.
      required: [node, reason]
      properties:
        node: {type: string}
        revisions: {type: array, items: {type: string}, description: Left out if it may be any that was deleted.}
        reason: {type: string}
    Machine:
      type: object
      description: One of the nodes that have had an id.
      required: [id]
      properties:
        id: {type: string}
        join: {type: string, description: The random name of its join; a founder has none.}
    Member:
      type: object
      description: Says where a node is.
      required: [host, url, peer_addr]
      properties:
        id: {type: string}
        host: {type: string}
        zone: {type: string}
        url: {type: string}
        peer_addr: {type: string}
    MembersRequest:
      type: object
      description: Gives the members with which a cluster is founded or recovered.
      required: [members]
      properties:
        members: {type: array, items: {$ref: '#/components/schemas/Member'}}
    NamedProfile:
      type: object
      description: A ladder with its name, and the count of its titles.
      required: [name, titles, outdated]
      properties:
        name: {type: string}
        rungs: {type: array, items: {type: string}, description: 'Such as 720p, 144p:100k:15fps or source.'}
        stereo_bitrate: {type: string, description: Such as 64k.}
        pass_ac3: {type: boolean, description: Pass AC-3 and E-AC-3 audio through.}
        prepare: {type: string, description: 'Names the ladders that idle slots make: h264, av1, both with a comma, or none. The default is h264. Given alone, it changes nothing else of a profile, which may then be "standard".'}
        titles: {type: integer}
        outdated: {type: integer, description: Counts those of its titles that still have an earlier definition.}
        held: {type: array, items: {type: string}, description: 'Names the titles whose live revision has an earlier definition, while another is staged.'}
    NamedTokens:
      type: object
      description: Lists the tokens that have a name and a role.
      required: [names, roles]
      properties:
        names: {type: array, items: {type: string}}
        roles: {type: object, additionalProperties: {type: string}, description: By name.}
    NewTrack:
      type: object
      description: A file of subtitles or of audio to add to a title.
      required: [source]
      properties:
        source: {type: string, description: An absolute path or a URL.}
        language: {type: string, description: 'A tag such as pt-BR, or und for none; a new track needs one, unless its file has one.'}
        name: {type: string, description: 'Up to 80 characters; if empty, the track is called after its language and role.'}
        role: {type: string, enum: [main, dub, commentary, description, captions]}
        default: {type: boolean}
        forced: {type: boolean}
        take: {type: array, items: {type: string}, description: And `leave` have the codes of the tracks that a refusal asked about.}
        leave: {type: array, items: {type: string}}
    Node:
      type: object
      description: A member and its state.
      required: [host, url, peer_addr, up, slots, busy, copies, reads_version, leases, cost]
      properties:
        id: {type: string}
        host: {type: string}
        zone: {type: string}
        url: {type: string}
        peer_addr: {type: string}
        join: {type: string, description: Tells it from any other machine that has had its id. A founder has none.}
        up: {type: boolean}
        slots: {type: integer}
        busy: {allOf: [{$ref: '#/components/schemas/ByClass'}], description: Slots in use.}
        copies: {type: integer, format: int64, description: Saved segments that it holds.}
        reads_version: {type: integer}
        draining: {type: boolean}
        joining: {type: boolean, description: Has no vote until it has caught up.}
        voteless: {type: boolean, description: 'Says that its log takes no writes. It answers, but is not counted among the nodes that are up.'}
        no_repair: {type: boolean, description: Says that its disk takes no copies from a repair or a drain.}
        unrecorded: {type: boolean, description: 'Says that a drain would also move copies of revisions that a recovery lost, which are not counted.'}
        leases: {type: integer}
        cost: {type: number, description: 'Time that its encodes take, over their list price.'}
        fault: {type: string, description: Why it gets no work.}
        notice: {type: string, description: Why it lacks an encoder.}
        disk_tight: {type: boolean, description: Too full for prewarm.}
        stored_bytes: {type: integer, format: int64, description: 'Of its copies, spare ones too.'}
    OthersRequest:
      type: object
      description: Names the node with the highest id that anyone has heard of.
      required: [host, url, peer_addr]
      properties:
        id: {type: string}
        host: {type: string}
        zone: {type: string}
        url: {type: string}
        peer_addr: {type: string}
        joins: {type: object, additionalProperties: {type: string}, description: 'Has the names of joins in the operator''s cluster file, by id, for a ledger that has lost them.'}
    PassedOver:
      type: object
      description: A title that keeps its copies, since it is not safe or not wanted to drop them.
      required: [id, reason]
      properties:
        id: {type: string}
        reason: {type: string}
    Percentiles:
      type: object
      description: Describes some waits, in seconds.
      required: [count, p50, p99]
      properties:
        count: {type: integer}
        p50: {type: number}
        p99: {type: number}
    Period:
      type: object
      description: The traffic of some time.
      required: [from, seconds, viewers, sent_bytes, source_bytes]
      properties:
        from: {type: string, format: date-time}
        seconds: {type: number}
        viewers: {type: number, description: 'The video that was sent, over the time: the mean number of viewers whom no CDN served.'}
        sent_bytes: {type: integer, format: int64}
        source_bytes: {type: integer, format: int64, description: Workers' reads aside.}
    Place:
      type: object
      description: A point in the order of the cluster's decisions.
      required: [place]
      properties:
        place: {type: string}
    PreparedLadder:
      type: object
      description: A title's ladder in a form that takes fewer bits.
      required: [form, wanted, offered, segments, saved_segments, saved_bytes]
      properties:
        form: {type: string, description: H264 or av1.}
        wanted: {type: boolean, description: Its profile prepares it.}
        offered: {type: boolean, description: 'And every segment has a copy in reach, so new viewers get it.'}
        segments: {type: integer, description: Of all rungs.}
        saved_segments: {type: integer}
        saved_bytes: {type: integer, format: int64, description: Of one copy.}
        failure: {type: string, description: 'Why a segment of it can''t be made, which does not break its title.'}
    PreparedShare:
      type: object
      description: Estimates what one prepared form does, from a sample of the titles by their popularity.
      required: [form, viewers, saves]
      properties:
        form: {type: string}
        viewers: {type: number, description: The share who are offered it.}
        saves: {type: number, description: The share of all video's bits that devices which play it are spared.}
    PriceList:
      type: object
      required: [video_ns, audio_ns, lead_in_ns, scatter]
      properties:
        video_ns: {type: array, items: {type: integer, format: int64}}
        audio_ns: {type: integer, format: int64}
        lead_in_ns: {type: integer, format: int64}
        scatter: {type: number}
        lite_ns: {type: integer, format: int64}
    Process:
      type: object
      description: Describes the node that answers.
      required: [node, version, started, ready, history, authority, authority_on_disk]
      properties:
        node: {type: string}
        version: {type: string}
        started: {type: string, format: date-time}
        ready: {type: boolean}
        unready: {type: string, description: Why it is not ready.}
        history: {type: string, description: Changes at a founding and at a recovery that accepts a loss.}
        authority: {type: string, description: 'Has signed the certificate that it runs with, and `authority_on_disk` the one that it would restart with.'}
        authority_on_disk: {type: string}
        apart: {type: array, items: {type: string}, description: Lists the nodes that were lately heard to follow another history.}
    Profile:
      type: object
      description: The stand-in encoder's profile.
      required: [burn, bytes_scale]
      properties:
        burn: {type: number}
        bytes_scale: {type: number}
        prices: {$ref: '#/components/schemas/PriceList'}
    ProfileDefinition:
      type: object
      description: Says which tracks the titles of a profile get.
      properties:
        rungs: {type: array, items: {type: string}, description: 'Such as 720p, 144p:100k:15fps or source.'}
        stereo_bitrate: {type: string, description: Such as 64k.}
        pass_ac3: {type: boolean, description: Pass AC-3 and E-AC-3 audio through.}
        prepare: {type: string, description: 'Names the ladders that idle slots make: h264, av1, both with a comma, or none. The default is h264. Given alone, it changes nothing else of a profile, which may then be "standard".'}
    Profiles:
      type: object
      description: Lists the ladders by name.
      required: [profiles]
      properties:
        profiles: {type: array, items: {$ref: '#/components/schemas/NamedProfile'}}
    Protect:
      type: object
      description: Says how to encrypt titles. It has either `keys` or `cpix`.
      properties:
        keys: {type: array, items: {$ref: '#/components/schemas/GivenKey'}}
        cpix: {$ref: '#/components/schemas/KeyServer'}
        scheme: {type: string, enum: [cbcs, cenc, both], description: 'Cbcs unless it is cenc, or both, which gives HLS the first and DASH the second.'}
        systems: {type: array, items: {type: string, enum: [widevine, playready, fairplay, clearkey]}, description: '`systems`, unless they are given, are widevine, playready and fairplay, and with `keys` also clearkey.'}
    ProtectRequest:
      type: object
      description: Names the titles to encrypt.
      required: [ids]
      properties:
        ids: {type: array, items: {type: string}, description: 'Up to 50,000.'}
        keys: {type: array, items: {$ref: '#/components/schemas/GivenKey'}}
        cpix: {$ref: '#/components/schemas/KeyServer'}
        scheme: {type: string, enum: [cbcs, cenc, both], description: 'Cbcs unless it is cenc, or both, which gives HLS the first and DASH the second.'}
        systems: {type: array, items: {type: string, enum: [widevine, playready, fairplay, clearkey]}, description: '`systems`, unless they are given, are widevine, playready and fairplay, and with `keys` also clearkey.'}
    Protected:
      type: object
      description: Names the titles that are now encrypted.
      required: [ids]
      properties:
        ids: {type: array, items: {type: string}}
        kept: {type: integer, description: 'Counts those that had these keys already, or keys from this server and account.'}
    PruneRequest:
      type: object
      description: Names the titles to prune.
      required: [ids]
      properties:
        ids: {type: array, items: {type: string}}
        idle: {type: string, description: '`idle`, such as `90d`, keeps those that have neither expired nor been idle for so long. They lose only the quick tracks that a prepared ladder has replaced.'}
        dry_run: {type: boolean, description: 'Changes nothing, and makes no trial encodes.'}
    Pruned:
      type: object
      description: Says what a request to prune did.
      required: [examined]
      properties:
        examined: {type: integer, description: 'How many of the ids it came to, which is at least one. Send the rest again.'}
        titles: {type: array, items: {$ref: '#/components/schemas/PrunedTitle'}}
        passed_over: {type: array, items: {$ref: '#/components/schemas/PassedOver'}}
    PrunedTitle:
      type: object
      description: A title that has lost copies.
      required: [id, segments, bytes]
      properties:
        id: {type: string}
        segments: {type: integer}
        bytes: {type: integer, format: int64, description: Of all copies.}
        only_quick: {type: boolean, description: Only the tracks that a prepared ladder has replaced.}
    ReadLease:
      type: object
      description: Says how long a node goes on answering after it last reached a majority.
      required: [length]
      properties:
        length: {type: number, description: Seconds.}
    Remains:
      type: object
      description: What one node has of the ledger.
      required: [node, version, started, ready, history, authority, authority_on_disk, log_index, titles, saved_segments, members]
      properties:
        node: {type: string}
        version: {type: string}
        started: {type: string, format: date-time}
        ready: {type: boolean}
        unready: {type: string, description: Why it is not ready.}
        history: {type: string, description: Changes at a founding and at a recovery that accepts a loss.}
        authority: {type: string, description: 'Has signed the certificate that it runs with, and `authority_on_disk` the one that it would restart with.'}
        authority_on_disk: {type: string}
        apart: {type: array, items: {type: string}, description: Lists the nodes that were lately heard to follow another history.}
        log_index: {type: integer, format: int64}
        titles: {type: integer}
        saved_segments: {type: integer, format: int64}
        members: {type: array, items: {$ref: '#/components/schemas/Member'}, description: The newest list that it has heard of.}
        members_version: {type: integer, format: int64, description: Orders the lists of one history. It is zero if the node knows no cluster.}
        listed: {type: array, items: {$ref: '#/components/schemas/Member'}, description: In its cluster file.}
        removed: {type: array, items: {type: string}, description: As its ledger knows.}
        revoked: {type: array, items: {type: string}, description: As its ledger or its disk knows.}
        joins: {type: object, additionalProperties: {type: string}, description: 'Names the machine that it means by an id, since a recovery can give an id out again.'}
        revoked_machines: {type: array, items: {$ref: '#/components/schemas/Machine'}, description: Has the removals of earlier machines too.}
        parent: {type: string, description: Its history shares the entries of `parent` through `fork`.}
        fork: {type: integer, format: int64}
        listening: {type: boolean, description: 'Says that the node has just started, and may yet hear of more members.'}
        recovering: {type: boolean, description: 'Says that it has accepted a loss, and `led` that it has a leader.'}
        led: {type: boolean}
        disk_stalled: {type: boolean, description: 'Says that its disk is known to hang, so that it could not begin a history.'}
        disk_full: {type: boolean, description: 'Says that its disk seems to have no room for the ledger, so that it would refuse to begin one.'}
        new: {type: boolean, description: Says that the node shows no trace of any cluster.}
        awaits_restore: {type: boolean}
        awaits_serve: {allOf: [{$ref: '#/components/schemas/AwaitedServe'}], description: As in Cluster.}
    ReopenResult:
      type: object
      description: The outcome of a recovery with no backup.
      properties:
        unsearched: {type: string, description: Says why the archive could not be listed for evicted segments.}
    RestoreResult:
      type: object
      description: Counts what a backup added.
      required: [titles, segments, present, conflicts]
      properties:
        titles: {type: integer}
        segments: {type: integer}
        present: {type: integer, description: 'Segments that the cluster had, with the same hash.'}
        conflicts: {type: integer, description: 'Counts segments that the cluster has saved with another hash, which it keeps.'}
        sealed: {type: array, items: {type: string}, description: 'Lists the restored titles whose sources need a password or signature that only another cluster file unseals. `restricted` lists the cluster''s titles that the backup withdrew, released, deleted or dated. `left_out` lists those of which it has a revision that the cluster has replaced, or given other media. `revoked` lists the title tokens that the backup had revoked. Each list ends at 1,000.'}
        restricted: {type: array, items: {type: string}}
        left_out: {type: array, items: {type: string}}
        revoked: {type: array, items: {type: string}}
        still_deleted: {type: array, items: {type: string}, description: 'Lists the titles that stay deleted, though the backup has a revision that the deletion never saw.'}
        lost_tokens: {type: array, items: {type: string}, description: 'Lists the title tokens that only the backup has, and which may have been revoked since.'}
        unkeyed: {type: array, items: {type: string}, description: 'Lists the restored titles whose content keys this cluster can''t read, up to 1,000.'}
        disputed: {type: array, items: {type: string}, description: Lists the titles that the status names as disputed after the restore.}
        disputed_settings: {type: array, items: {type: string}, description: 'Lists the webhooks, profiles, zones and settings that the cluster and the backup had each changed, in an unknown order.'}
        removed_nodes: {type: array, items: {type: string}, description: 'Lists the members that now leave the cluster, since the backup has removed their ids.'}
        unsearched: {type: string, description: 'Says why the archive could not be listed for segments that were evicted after the backup, or why another cluster''s objects could not be copied.'}
        new_token: {type: boolean, description: And `new_keys` say that the backup had later rotations.}
        new_keys: {type: boolean}
        foreign: {type: boolean, description: 'Says that the backup is not known to be this cluster''s, so it deleted and revoked nothing.'}
        reopened: {type: boolean, description: The cluster had waited for it.}
        awaits_serve: {allOf: [{$ref: '#/components/schemas/AwaitedServe'}], description: 'Says that the cluster had waited for it, and now waits for the operator''s word.'}
        may_serve: {type: array, items: {type: string}, description: 'May hold a read lease of an unknown length, so takedowns act but fail.'}
        unread_disks: {type: array, items: {type: string}, description: 'No members any more, and their disks may have takedowns that the cluster lacks.'}
    RevokedSubjects:
      type: object
      description: The end of some accounts' URLs.
      required: [cutoffs]
      properties:
        cutoffs: {type: object, additionalProperties: {type: integer, format: int64}, description: 'Has a Unix time for each subject. A URL that says it was signed before then is refused. It is about a minute ahead, so a service that signs URLs itself dates them no earlier.'}
    Room:
      type: object
      description: What the disks can still take.
      required: [bytes]
      properties:
        bytes: {type: integer, format: int64}
        lasts: {type: integer, format: int64, description: 'Seconds, at the viewers'' recent pace.'}
        burst: {type: boolean, description: That pace has lasted for under 15 minutes.}
        refusal: {type: string, description: Why no segment can be saved now.}
        closed: {type: boolean, description: New viewers of unsaved titles are refused.}
        evicted: {type: integer, format: int64, description: Segments that only the archive holds.}
        archive: {type: string, description: Where the answering node evicts to.}
        archive_fault: {type: string, description: Why some node can't use the archive.}
    RotateRequest:
      type: object
      description: Asks for a new admin token, or a new signing key.
      properties:
        grace: {type: number, description: 'The seconds for which the present one stays good. The default is none for the token, and a day for keys.'}
    RotationResult:
      type: object
      description: The end of a rotation.
      properties:
        left_out: {type: array, items: {type: string}, description: Lists the members that were down. They can return only with their new files.}
    Segment:
      type: object
      description: The ledger's word on one segment. An unsaved one has no other field.
      required: [saved]
      properties:
        saved: {type: boolean}
        sha256: {type: string}
        size: {type: integer}
        epoch: {type: integer, format: int64}
        holders: {type: array, items: {type: string}}
        archived: {type: boolean, description: 'Says that the archive has the segment, which may then have no holders.'}
        pruned: {type: boolean, description: 'Says that the segment is not saved, but can be saved again only with this hash.'}
    Setback:
      type: object
      description: Counts the viewers' requests of the last minute that were refused, failed or were late, for one cause.
      required: [cause, count]
      properties:
        cause: {type: string}
        count: {type: integer}
        titles: {type: array, items: {type: string}, description: The first few.}
    Setting:
      type: object
      description: One setting, as it acts on the node that answers.
      required: [name, value, from]
      properties:
        name: {type: string}
        value: {type: array, items: {type: string}, description: 'As it would be set: a list''s items, or one word such as on or none.'}
        from: {type: string, description: 'Cluster, flags or default.'}
        flags: {type: array, items: {$ref: '#/components/schemas/Flag'}, description: Groups the members by the flag that they last started with. It is absent if none had one.}
        strictest: {type: boolean, description: Says that the strictest of those flags acts on every node. Otherwise each node goes by its own.}
    SettingRequest:
      type: object
      description: Gives a setting a value for the whole cluster.
      required: [value]
      properties:
        value: {type: array, items: {type: string}, description: 'A list''s items, or one word such as on or none.'}
    Settings:
      type: object
      description: Lists the settings of "wick config".
      required: [settings]
      properties:
        settings: {type: array, items: {$ref: '#/components/schemas/Setting'}}
    Share:
      type: object
      description: A part of the titles and of the workers, for which one member runs the queue.
      required: [number, deputy, titles, workers, slots, slots_wanted, leases, busy]
      properties:
        number: {type: integer}
        deputy: {type: string}
        titles: {type: number, description: 'Its part of the catalogue, from 0 to 1.'}
        workers: {type: integer}
        slots: {type: integer}
        slots_wanted: {type: integer}
        leases: {type: integer}
        busy: {type: number, description: The part of the last few seconds that its queue has spent working.}
    SignRequest:
      type: object
      description: Asks for a title's signed URL. Times are in seconds; zero takes the default.
      required: [id]
      properties:
        id: {type: string}
        ttl: {type: number, description: 'The least time for which it works, unless the token retires sooner.'}
        window: {type: number, description: What the expiry is rounded up to. It is at most the `ttl` unless it is given.}
        preview: {type: boolean, description: 'Lets the URL play the title under embargo, and its staged revision. It takes the admin token.'}
        max_height: {type: integer, description: Keeps larger pictures from it.}
        min_height: {type: integer, description: 'Has its viewer admitted to a ladder that reaches so many lines, or the title''s top rung, or else refused.'}
        priority: {type: string, enum: [normal, low], description: Low has its viewer give up quality and admission before others.}
        subject: {type: string, description: 'Ties it to an account, by up to 128 bytes of text. Whoever has the URL can read that.'}
    Signed:
      type: object
      description: The path of a master playlist, good at every node.
      required: [path, expires]
      properties:
        path: {type: string}
        expires: {type: string, format: date-time}
    StartTimes:
      type: object
      description: Describes the starts of some period.
      required: [cold, warm]
      properties:
        cold: {$ref: '#/components/schemas/Percentiles'}
        warm: {$ref: '#/components/schemas/Percentiles'}
    Starts:
      type: object
      description: How long the cluster's recent starts and seeks waited for their first segment.
      required: [cold, warm, steps, step, nodes_missing]
      properties:
        cold: {$ref: '#/components/schemas/Percentiles'}
        warm: {$ref: '#/components/schemas/Percentiles'}
        steps: {type: array, items: {$ref: '#/components/schemas/StartTimes'}, description: Oldest first.}
        step: {type: number, description: Seconds.}
        nodes_missing: {type: integer}
    Status:
      type: object
      description: The cluster as one node knows it.
      required: [node, coordinator, epoch, nodes_up, nodes, workers, leases, under_replicated]
      properties:
        node: {type: string}
        coordinator: {type: string, description: Empty while there is none.}
        epoch: {type: integer, format: int64}
        nodes_up: {type: integer}
        voteless: {type: integer, description: 'Members that answer, but don''t count as up.'}
        nodes: {type: integer}
        workers: {type: integer, description: 'That are up, and no members.'}
        leases: {type: integer}
        under_replicated: {type: integer}
    Story:
      type: object
      description: What all nodes' access logs have of one viewer.
      required: [requests, findings]
      properties:
        requests: {type: array, items: {$ref: '#/components/schemas/Entry'}, description: Oldest first.}
        findings: {type: array, items: {$ref: '#/components/schemas/Finding'}, description: Oldest first.}
        gaps: {type: array, items: {type: string}, description: Why requests may be missing.}
    Subjects:
      type: object
      description: Names accounts, each as in a SignRequest.
      required: [subjects]
      properties:
        subjects: {type: array, items: {type: string}}
    Taken:
      type: object
      description: Says what a new revision has of its source.
      required: [id, revision, tracks]
      properties:
        id: {type: string}
        revision: {type: integer}
        tracks: {type: array, items: {$ref: '#/components/schemas/Track'}}
        notes: {type: array, items: {type: string}, description: 'Such as which streams were left out, and why.'}
    Title:
      type: object
      description: One revision of an entry of the catalogue. Listings leave out the fields from `source` onward, or with `usage` those from `encoder` onward.
      required: [id, revision, name, duration, popularity, segments, segment_duration, state]
      properties:
        id: {type: string}
        revision: {type: integer}
        name: {type: string}
        duration: {type: number, description: Seconds.}
        popularity: {type: number}
        segments: {type: integer, description: In each rendition.}
        segment_duration: {type: number, description: 'That of every segment but the last and those beside a cue, in seconds.'}
        state: {type: string, enum: [available, withdrawn, embargoed, expired, staged, deleted]}
        available_from: {type: string, format: date-time}
        available_until: {type: string, format: date-time}
        protected: {type: boolean, description: It plays only encrypted.}
        staged: {type: boolean, description: Only a preview plays this revision.}
        live_revision: {type: integer, description: The one that viewers get while another is staged.}
        source: {type: string, description: Without password or query.}
        locations: {type: array, items: {type: string}, description: 'Lists every place at which that file is known, with `source` first. Any one of them will do.'}
        source_digested: {type: boolean, description: 'Says that the source has been read through, so that a touch or a move costs nothing.'}
        layout: {type: string, description: What its import was told of the source's audio channels.}
        profile: {type: string}
        start: {type: number, description: 'Seconds of the master to skip; in a change, this and the next two need a source, and 0 removes each.'}
        end: {type: number, description: The second of the master at which the title ends.}
        loudness: {type: number, description: 'The target in LUFS, such as -23.'}
        cues: {type: array, items: {type: number}, description: 'Seconds of the master, for advertisements; an empty list removes them.'}
        tracks_removed: {type: boolean, description: It lacks some that its source has.}
        usage: {allOf: [{$ref: '#/components/schemas/Usage'}], description: Only if it is asked for.}
        encoder: {type: string}
        tracks: {type: array, items: {$ref: '#/components/schemas/Track'}}
        keys: {type: array, items: {$ref: '#/components/schemas/KeyInUse'}}
        revisions: {type: array, items: {type: integer}, description: Those that are not deleted.}
        saved: {type: object, additionalProperties: {type: string}, description: 'Has, for each rendition, one character a segment: 1 if it is saved, else 0.'}
        out_of_reach: {type: object, additionalProperties: {type: array, items: {type: integer}}, description: 'Has, for each rendition, the saved segments that only the nodes in the request''s "down" hold.'}
        saved_segments: {type: integer}
        saved_bytes: {type: integer, format: int64, description: Of one copy.}
        lone_copies: {type: integer, description: 'Counts the saved segments that have lost one of their two copies, and wait for repair.'}
        health: {$ref: '#/components/schemas/Health'}
        prepared: {type: array, items: {$ref: '#/components/schemas/PreparedLadder'}, description: Has the ladders that idle slots make. `saved` and its totals leave their segments out.}
    TitleChange:
      type: object
      description: Adds or changes one title. A field that is left out keeps its value.
      properties:
        name: {type: string}
        popularity: {type: number}
        source: {type: string, description: 'An absolute path that every node can read, or an http, https or s3 URL. For a token for titles, it must lie below a --source-prefix.'}
        layout: {type: string, description: 'Of the source''s audio channels, such as "5.1 stereo"; it needs `source`.'}
        profile: {type: string, description: 'The name of its ladder, or "standard"; it needs `source`.'}
        copy_of: {type: string, description: 'A title with the same film, whose restrictions this one is not meant to share.'}
        take: {type: array, items: {type: string}, description: 'The codes of the new tracks that go in, if a refusal has asked about them; it needs `source`.'}
        leave: {type: array, items: {type: string}, description: The codes of those that stay out.}
        start: {type: number, description: 'Seconds of the master to skip; in a change, this and the next two need a source, and 0 removes each.'}
        end: {type: number, description: The second of the master at which the title ends.}
        loudness: {type: number, description: 'The target in LUFS, such as -23.'}
        cues: {type: array, items: {type: number}, description: 'Seconds of the master, for advertisements; an empty list removes them.'}
        duration: {type: number, description: The seconds of a stand-in title.}
        available_from: {type: string, nullable: true, description: 'Such as 2031-03-01T20:00:00+01:00; null removes it.'}
        available_until: {type: string, nullable: true, description: A day alone is the last on which it plays.}
        withdrawn: {type: boolean}
        replace: {type: boolean, description: 'Other media becomes a new revision, and is not refused with 409.'}
        undelete: {type: boolean, description: 'A deleted id comes back as a new revision, and is not refused with 409.'}
        reencode: {type: boolean, description: 'With `replace`, the same media becomes a new revision too.'}
        stage: {type: boolean, description: 'Like `replace`, but viewers get no new revision until it is promoted.'}
        protect: {$ref: '#/components/schemas/Protect'}
    TitlePage:
      type: object
      description: A run of titles, most popular first. A walk lists once each title that does not change meanwhile.
      required: [titles, next]
      properties:
        titles: {type: array, items: {$ref: '#/components/schemas/Title'}}
        disk_bytes: {type: integer, format: int64, description: What all titles take of the disks. It comes with `sort=disk`.}
        unreached: {type: array, items: {type: string}, description: Lists the nodes whose plays the `usage` lacks.}
        next: {type: string, description: The value of "after" for the next page; empty on the last.}
    Token:
      type: object
      description: Carries a new token.
      required: [token]
      properties:
        token: {type: string}
    Track:
      type: object
      description: One rendition of a title.
      required: [rendition, kind, id]
      properties:
        rendition: {type: string, description: Such as 720p or audio1.}
        kind: {type: string, enum: [video, sound, subtitles]}
        id: {type: string, description: The name under which its segments are served and stored. It stays for as long as its bytes do.}
        source: {type: string, description: 'Its file, if that is not the title''s own. It has no password or query.'}
        language: {type: string}
        name: {type: string}
        role: {type: string, enum: [commentary, description, captions, dub]}
        channels: {type: integer, description: 'Of audio: 2 for stereo, and 6 for 5.1.'}
        codec: {type: string, description: 'Of audio, as in a playlist: mp4a.40.2, ac-3 or ec-3.'}
        default: {type: boolean}
        forced: {type: boolean}
        standby: {type: boolean, description: It is offered only when slots are short.}
        copied: {type: boolean, description: 'It is the source''s own, and takes no encode.'}
    TrackLabels:
      type: object
      description: What a viewer chooses a track by. A field that is left out keeps its value, or the one that the track's file gives.
      properties:
        language: {type: string, description: 'A tag such as pt-BR, or und for none; a new track needs one, unless its file has one.'}
        name: {type: string, description: 'Up to 80 characters; if empty, the track is called after its language and role.'}
        role: {type: string, enum: [main, dub, commentary, description, captions]}
        default: {type: boolean}
        forced: {type: boolean}
    TrackResult:
      type: object
      description: The answer to a change of a title's tracks.
      required: [id, revision, affected, tracks]
      properties:
        id: {type: string}
        revision: {type: integer}
        unchanged: {type: boolean, description: 'Says that the title was as wanted already, so there is no new revision.'}
        affected: {type: array, items: {$ref: '#/components/schemas/Track'}, description: 'The tracks that were added, labelled or removed.'}
        tracks: {type: array, items: {$ref: '#/components/schemas/Track'}, description: All that the title has now.}
        notes: {type: array, items: {type: string}}
    Traffic:
      type: object
      description: What the members have sent to viewers and CDNs, and read from sources.
      required: [now, hours]
      properties:
        now: {allOf: [{$ref: '#/components/schemas/Period'}], description: The last minute.}
        hours: {type: array, items: {$ref: '#/components/schemas/Period'}, description: Oldest first; the last is under way.}
        unreached: {type: array, items: {type: string}, description: Lists the nodes whose counts are missing.}
    TroubledViewer:
      type: object
      description: Counts what went wrong for one viewer.
      required: [viewer, title, last, late, stalls, refusals]
      properties:
        viewer: {type: string, description: 'Its ticket''s id, or else its CMCD session id, its subject or its address.'}
        subject: {type: string}
        title: {type: string}
        last: {type: string, format: date-time}
        late: {type: integer}
        stalls: {type: integer}
        refusals: {type: integer}
    TroubledViewers:
      type: object
      description: Lists the viewers who have lately been late, stalled or refused, most recent first.
      required: [viewers]
      properties:
        viewers: {type: array, items: {$ref: '#/components/schemas/TroubledViewer'}}
        gaps: {type: array, items: {type: string}, description: Why some may be missing.}
    Unconfirmed:
      type: object
      description: Part of the answer to a takedown or a revocation.
      properties:
        unsettled: {type: string, description: 'Says why a rotation of the admin token must be repeated, with the new token, before it is final.'}
    Usage:
      type: object
      description: What a title takes, and when it was last wanted.
      required: [saved_share, disk_bytes, archive_bytes]
      properties:
        saved_share: {type: number, description: 'Of this revision''s segments, from 0 to 1.'}
        disk_bytes: {type: integer, format: int64, description: 'Of both copies, in all revisions.'}
        archive_bytes: {type: integer, format: int64, description: The same for the archive.}
        pruned_segments: {type: integer, description: 'Have only their hashes, in all revisions.'}
        last_played: {type: string, format: date-time, description: When a node last sent video of it. A CDN's hits don't count.}
    Webhook:
      type: object
      description: An address that is told of changes to titles.
      required: [name, url]
      properties:
        name: {type: string}
        url: {type: string, description: Without password or query.}
        secret: {type: string, description: Only in the answer that adds it.}
        trouble: {type: string, description: Why an event has not been delivered yet.}
    WebhookRequest:
      type: object
      description: Adds a webhook.
      required: [url]
      properties:
        url: {type: string}
    Webhooks:
      type: object
      description: Lists a cluster's webhooks.
      required: [webhooks]
      properties:
        webhooks: {type: array, items: {$ref: '#/components/schemas/Webhook'}}
    Worker:
      type: object
      description: A process of "wick work".
      required: [id, host, slots, busy, cost]
      properties:
        id: {type: string}
        host: {type: string}
        slots: {type: integer}
        busy: {$ref: '#/components/schemas/ByClass'}
        cost: {type: number, description: 'Time that its encodes take, over their list price.'}
        fault: {type: string, description: Why it gets no work.}
    Workers:
      type: object
      description: Lists every worker that is up, in order of host.
      required: [workers]
      properties:
        workers: {type: array, items: {$ref: '#/components/schemas/Worker'}}
    Zones:
      type: object
      description: Says how a cluster would fare if it lost a zone now.
      required: [names, survives_loss_of_any, segments_in_one_zone]
      properties:
        names: {type: array, items: {type: string}}
        survives_loss_of_any: {type: boolean, description: 'Says that the loss of any one zone would leave a majority, and a copy of every segment.'}
        risk: {type: string, description: Says why not. It is also empty while the nodes have yet to count `segments_in_one_zone`.}
        segments_in_one_zone: {type: integer, format: int64, description: 'Counts the segments whose two copies share a zone, as of the nodes'' last surveys.'}
    ZonesRequest:
      type: object
      description: Puts hosts in zones.
      required: [hosts]
      properties:
        hosts: {type: object, additionalProperties: {type: string}, description: Has the zone of each host that is to change. An empty name takes its zone away.}
