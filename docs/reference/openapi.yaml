openapi: 3.1.0
info:
  title: haystore
  version: "1"
  description: The object API that every gateway of either site serves. api.md explains the rules.
    Every path also answers 405 to other methods, and 431 to oversized headers, in the format of the other errors.
paths:
  /v1/objects:
    post:
      operationId: uploadObject
      summary: Store an object on two machines in each site
      security: [token: []]
      parameters:
        - {name: ttl, in: query, description: Seconds after which the object expires., schema: {type: integer, minimum: 1, maximum: 316224000}}
        - {name: Idempotency-Key, in: header, description: "A repeat within an hour returns the first ID.", schema: {type: string, maxLength: 255}}
        - {name: Haystore-Attempt, in: header, description: "With Idempotency-Key: token=TOKEN, first=MILLISECONDS, which is the age of the token at the first attempt. Each retry repeats that, and adds the member retry.", schema: {type: string}}
        - {name: Content-Digest, in: header, description: "sha-256, sha-512, crc32c or md5 (RFC 9530)", schema: {type: string}}
        - {name: Repr-Digest, in: header, description: "as Content-Digest", schema: {type: string}}
        - {name: Digest, in: header, description: "as Content-Digest, without the colons", schema: {type: string}}
        - {name: Content-MD5, in: header, description: "the body's MD5 in base64", schema: {type: string}}
        - {name: Content-Disposition, in: header, description: "Stored, like every Haystore-Meta-NAME.", schema: {type: string}}
        - {name: Content-Encoding, in: header, description: Stored. The body is not decoded., schema: {type: string}}
      requestBody:
        content:
          "*/*": {}
      responses:
        "201":
          description: The object is durable.
          headers:
            Location: {required: true, schema: {type: string}}
            ETag: {required: true, schema: {type: string}}
            Haystore-Upload-Token: {description: For the Haystore-Attempt of later uploads to this gateway., schema: {type: string}}
          content:
            application/json:
              schema:
                type: object
                required: [id, size, etag]
                properties:
                  id: {type: string, maxLength: 64}
                  size: {type: integer, format: int64}
                  etag: {type: string}
                  expires: {type: integer, format: int64, description: "Unix seconds; only with ttl"}
        "400": &error
          description: The request is refused. Repeating it helps only after digest_mismatch, if the body was damaged in transit.
          headers:
            X-Request-Id: {required: true, schema: {type: string}}
          content: &errorContent
            application/json:
              schema:
                type: object
                required: [code, message, request_id]
                properties:
                  code: {type: string}
                  message: {type: string}
                  request_id: {type: string}
                  key_unused: {type: boolean, description: No attempt has recorded an object under the refused Idempotency-Key.}
        "401": *error
        "403": *error
        "408": {description: The body arrived too slowly., content: *errorContent}
        "410": *error
        "412": *error
        "413": *error
        "415": *error
        "422": *error
        "429": &retryable
          description: The request may be repeated.
          headers:
            Retry-After: {required: true, schema: {type: integer}}
            X-Request-Id: {required: true, schema: {type: string}}
          content: *errorContent
        "503": *retryable
  /v1/objects/{id}:
    parameters: &id
      - {name: id, in: path, required: true, description: A file extension after the ID is ignored., schema: {type: string}}
    get:
      operationId: getObject
      summary: Read an object or a range of it
      security: &readSecurity [{}, token: []]
      parameters:
        - {name: Range, in: header, schema: {type: string}}
        - {name: If-Range, in: header, schema: {type: string}}
        - {name: Haystore-Consistency, in: header, description: Asks the directory for a tombstone. Needs the scope upload., schema: {type: string, enum: [strong]}}
        - &routing {name: Haystore-Routing, in: header, description: Permits the statuses 307 and 425., schema: {type: string, enum: [direct]}}
        - &gateway {name: Haystore-Gateway, in: header, description: The node with this name may answer 425., schema: {type: string}}
        - {name: If-Modified-Since, in: header, schema: {type: string}}
        - {name: If-Unmodified-Since, in: header, schema: {type: string}}
        - &ifMatch {name: If-Match, in: header, schema: {type: string}}
        - &ifNoneMatch {name: If-None-Match, in: header, schema: {type: string}}
        - &expires {name: expires, in: query, description: Part of a signed URL., schema: {type: integer, format: int64}}
        - &signature {name: signature, in: query, description: Part of a signed URL., schema: {type: string}}
        - &signedBy {name: signed_by, in: query, description: Part of a signed URL that a key has requested. That key's revocation ends the URL., schema: {type: string}}
      responses:
        "200":
          description: The object, with the Content-Type and the stored headers of its upload.
          headers: &objectHeaders
            Last-Modified: {schema: {type: string}}
            ETag: {required: true, schema: {type: string}}
            Cache-Control: {required: true, schema: {type: string}}
          content:
            "*/*": {}
        "206":
          description: One range of the object.
          headers:
            ETag: {required: true, schema: {type: string}}
            Cache-Control: {required: true, schema: {type: string}}
            Content-Range: {required: true, schema: {type: string}}
          content:
            "*/*": {}
        "304": &notModified {description: If-None-Match names the object., headers: *objectHeaders}
        "307": &holderRedirect
          description: Another gateway holds the object.
          headers:
            Location: {required: true, schema: {type: string}}
            Haystore-Locations: {required: true, schema: {type: string}}
        "425": &viral {description: "The object is viral, and any other gateway should serve it."}
        "401": *error
        "403": *error
        "404": *error
        "412": *error
        "416":
          description: The range is malformed or lies outside the object.
          headers:
            Content-Range: {required: true, schema: {type: string}}
          content: *errorContent
        "429": *retryable
        "503": *retryable
    head:
      operationId: headObject
      summary: Read an object's headers
      security: *readSecurity
      parameters: [*routing, *gateway, *ifMatch, *ifNoneMatch, *expires, *signature, *signedBy]
      responses:
        "200": {description: The object exists., headers: *objectHeaders}
        "304": *notModified
        "307": *holderRedirect
        "425": *viral
        "401": {description: A signature or token is required.}
        "403": {description: The signature is wrong or has expired.}
        "404": {description: "The object is deleted or expired, or the ID was never issued."}
        "412": {description: If-Match does not name the object.}
        "429": {description: The request may be repeated.}
        "503": {description: The request may be repeated.}
    delete:
      operationId: deleteObject
      summary: Delete an object in both sites
      security: [token: []]
      responses:
        "204": {description: "Both sites have committed the delete, now or earlier."}
        "401": *error
        "403": *error
        "404": *error
        "412": *error
        "429": *retryable
        "503": *retryable
  /v1/objects/{id}/locations:
    parameters: *id
    get:
      operationId: getLocations
      summary: List the gateways in this site that hold the object's bytes
      security: *readSecurity
      parameters: [*expires, *signature, *signedBy]
      responses:
        "200":
          description: Hints, which hold for the ID's volume, or for a range of its sequence numbers.
          content:
            application/json:
              schema:
                type: object
                required: [urls]
                properties:
                  urls: {type: array, items: {type: string}}
                  sequence_start: {type: integer}
                  sequence_end: {type: integer}
        "401": *error
        "403": *error
        "404": *error
        "429": *retryable
        "503": *retryable
  /v1/objects/{id}/gateway:
    parameters: *id
    get:
      operationId: getGateway
      summary: Name the gateway to which a load balancer should send one read
      security: *readSecurity
      parameters: [*expires, *signature, *signedBy]
      responses:
        "204":
          description: A hint, which does not show that the object exists.
          headers:
            Haystore-Gateway: {required: true, schema: {type: string}}
        "401": *error
        "403": *error
        "404": *error
        "503": *retryable
  /v1/objects/{id}/signed-url:
    parameters: *id
    post:
      operationId: signURL
      summary: Issue a read URL that expires
      security: [token: []]
      parameters:
        - {name: ttl, in: query, description: Lifetime in seconds., schema: {type: integer, minimum: 1, maximum: 604800, default: 300}}
      responses:
        "200":
          description: A path and query that every gateway accepts until the Unix time in expires.
          content:
            application/json:
              schema:
                type: object
                required: [url, expires]
                properties:
                  url: {type: string}
                  expires: {type: integer, format: int64}
        "400": *error
        "401": *error
        "403": *error
        "404": *error
        "429": *retryable
        "503": *retryable
  /v1/deletes:
    get:
      operationId: listDeletes
      summary: Follow the tenant's deletes
      security: [token: []]
      parameters:
        - {name: cursor, in: query, description: "From the previous page, or now. Without it, the feed starts at the oldest retained delete.", schema: {type: string}}
      responses:
        "200":
          description: The next deletes.
          content:
            application/json:
              schema:
                type: object
                required: [deletes, names, cursor, has_more]
                properties:
                  deletes: {type: array, items: {type: object, properties: {id: {type: string}, deleted_at: {type: integer, format: int64}}}}
                  names: &names {type: array, items: {type: object, properties: {name: {type: string}, prefix: {type: string}, changed_at: {type: integer, format: int64}}}}
                  cursor: {type: string}
                  has_more: {type: boolean}
        "400": *error
        "401": *error
        "403": *error
        "410": *error
        "429": *retryable
        "503": *retryable
    post:
      summary: Delete up to 1,000 objects
      security: [{token: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              properties:
                ids: {type: array, maxItems: 1000, items: {type: string}}
      responses:
        "200":
          description: For each ID, in order, the status that a single DELETE would have had.
          content:
            application/json:
              schema:
                type: object
                required: [results]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [id, status]
                      properties: {id: {type: string}, status: {type: integer}}
        "400": *error
        "401": *error
        "403": *error
        "412": *error
        "413": *error
        "429": *retryable
        "503": *retryable
  /v1/upload-urls:
    post:
      operationId: createUploadURL
      summary: Sign a path that takes one object without a token
      security: [token: []]
      parameters:
        - {name: max_size, in: query, required: true, schema: {type: integer, format: int64}}
        - {name: ttl, in: query, description: Seconds for which the path is valid., schema: {type: integer, minimum: 1, maximum: 604800, default: 300}}
        - {name: object_ttl, in: query, description: Seconds after which the object expires., schema: {type: integer, minimum: 1}}
        - {name: content_type, in: query, description: The only permitted type., schema: {type: string}}
      responses:
        "200":
          description: The path, for any gateway.
          content:
            application/json:
              schema: {type: object, required: [url, expires], properties: {url: {type: string}, expires: {type: integer, format: int64}}}
        "400": *error
        "401": *error
        "403": *error
        "429": *retryable
        "503": *retryable
  /v1/uploads:
    get:
      operationId: listUploads
      summary: Follow the tenant's uploads
      security: [token: []]
      parameters:
        - {name: cursor, in: query, description: "From the previous page, or now. Without it, the feed starts at the oldest retained upload.", schema: {type: string}}
      responses:
        "200":
          description: The next uploads.
          content:
            application/json:
              schema:
                type: object
                required: [uploads, names, cursor, has_more]
                properties:
                  uploads: {type: array, items: {type: object, properties: {id: {type: string}, size: {type: integer, format: int64}, uploaded_at: {type: integer, format: int64}}}}
                  names: *names
                  cursor: {type: string}
                  has_more: {type: boolean}
        "400": *error
        "401": *error
        "403": *error
        "410": *error
        "429": *retryable
        "503": *retryable
    post:
      operationId: createUpload
      summary: Create a tus upload or, on a signed path without Tus-Resumable, store the body as POST /v1/objects does
      security: [token: [], {}]
      parameters:
        - {name: signature, in: query, description: "With the other parameters of a signed path, replaces the token.", schema: {type: string}}
        - *signedBy
        - {name: ttl, in: query, description: "With a token: seconds after which the object expires.", schema: {type: integer, minimum: 1}}
        - {name: Tus-Resumable, in: header, schema: {type: string, enum: [1.0.0]}}
        - {name: Upload-Length, in: header, schema: {type: integer, format: int64}}
        - {name: Upload-Metadata, in: header, description: The key filetype gives the Content-Type., schema: {type: string, maxLength: 2048}}
      requestBody:
        content:
          "*/*": {}
      responses:
        "201": {description: "Location is the upload, or the stored object.", headers: {Location: {required: true, schema: {type: string}}}}
        "400": *error
        "401": *error
        "403": *error
        "408": {description: The body arrived too slowly., content: *errorContent}
        "409": *error
        "410": *error
        "412": *error
        "413": *error
        "415": *error
        "429": *retryable
        "503": *retryable
  /v1/uploads/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
      - {name: Tus-Resumable, in: header, required: true, schema: {type: string, enum: [1.0.0]}}
    head:
      operationId: getUploadOffset
      summary: Get the progress of an upload
      responses:
        "200": &progress
          description: The bytes before Upload-Offset are durable.
          headers:
            Upload-Offset: {required: true, schema: {type: integer, format: int64}}
            Upload-Length: {required: true, schema: {type: integer, format: int64}}
            Upload-Expires: {required: true, schema: {type: string}}
            Haystore-Object-Id: {description: Set once the upload is complete., schema: {type: string}}
            Haystore-Completion: {description: Changes every second while a gateway completes the upload., schema: {type: string}}
        "403": {description: The key that created the upload is revoked.}
        "404": {description: "The upload is unknown, expired or terminated."}
        "410": {description: The upload's object has expired or been deleted.}
        "412": {description: Tus-Resumable is missing or has another version.}
        "429": {description: The request may be repeated.}
        "503": {description: The request may be repeated.}
    patch:
      operationId: appendToUpload
      summary: Continue an upload
      parameters:
        - {name: Upload-Offset, in: header, required: true, schema: {type: integer, format: int64}}
      requestBody:
        content:
          application/offset+octet-stream: {}
      responses: &appended {"204": *progress, "400": *error, "403": *error, "404": *error, "409": *error, "410": *error, "412": *error, "413": *error, "415": *error, "429": *retryable, "503": *retryable}
    post:
      operationId: overrideUploadMethod
      summary: Act as the method in X-HTTP-Method-Override
      parameters:
        - {name: X-HTTP-Method-Override, in: header, required: true, schema: {type: string, enum: [PATCH, DELETE]}}
      responses: *appended
    delete:
      operationId: terminateUpload
      summary: End an unfinished upload and delete its bytes
      responses: {"204": {description: The upload has ended.}, "404": *error, "409": *error, "412": *error, "429": *retryable, "503": *retryable}
  /healthz:
    get: &health
      summary: Check that the process is alive
      responses:
        "200": {description: The process is alive.}
    head: *health
  /readyz:
    get: &readiness
      summary: Check that the gateway should get reads
      responses:
        "200": {description: The gateway is ready.}
        "503": {description: "It is starting, stopping or isolated, or it is impaired and other gateways are healthy."}
    head: *readiness
  /readyz/uploads:
    get: &uploadReadiness
      summary: Check that the gateway can take uploads and deletes
      responses:
        "200": {description: The gateway is ready.}
        "503": {description: "It is starting or stopping, or the link, its directory or its site's disks take no writes."}
    head: *uploadReadiness
  /startupz:
    get: &startup
      summary: Check that the node has joined its site and loaded its volumes, apart from long index rebuilds
      responses:
        "200": {description: The node has started.}
        "503": {description: "It has not reached its directory yet, or its store is not ready."}
    head: *startup
  /metrics:
    get:
      summary: Read the process's metrics
      responses:
        "200":
          description: Prometheus text format.
          content:
            text/plain: {}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
