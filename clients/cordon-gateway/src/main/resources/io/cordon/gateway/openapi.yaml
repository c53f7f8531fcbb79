openapi: 3.1.0
info:
  title: Cordon gateway
  version: "1"
  description: >-
    Sends requests to a Cordon cluster with the caller's client key and returns results whose receipts it has
    verified. The schemas from Request on are those of the cluster's active service.
paths:
  /v1/requests:
    post:
      operationId: submitRequest
      summary: Execute one request
      security: [{token: []}, {certificate: []}]
      parameters:
        - name: Idempotency-Key
          in: header
          description: A repeat with the same key and body returns the first result.
          schema: {type: string, minLength: 1, maxLength: 255}
        - name: X-Request-Id
          in: header
          description: Echoed in the response, logged and traced, so it must have no patient data.
          schema: {type: string, pattern: "^[!-~]{1,200}$"}
        - name: traceparent
          in: header
          description: The W3C trace context.
          schema: {type: string}
        - name: Prefer
          in: header
          description: Omits receipt.record.
          schema: {type: string, enum: [return=minimal]}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Request"}
      responses:
        "200":
          description: A certified result. A denial is a result too.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Response"}
        "400": {$ref: "#/components/responses/Problem", description: Malformed JSON or header.}
        "401": {$ref: "#/components/responses/Problem", description: The bearer token is missing or wrong.}
        "403": {$ref: "#/components/responses/Problem", description: "An Origin header, an unknown Host, or a key that is revoked or not enrolled."}
        "413": {$ref: "#/components/responses/Problem", description: The body exceeds 64 KiB.}
        "414": {$ref: "#/components/responses/Problem", description: The request line exceeds 4 KiB.}
        "422": {$ref: "#/components/responses/Problem", description: The key was used with another body.}
        "429": {$ref: "#/components/responses/Problem", description: The client exceeds its rate limit. See Retry-After.}
        "500": {$ref: "#/components/responses/Problem", description: The service or the gateway failed.}
        "503": {$ref: "#/components/responses/Problem", description: "The request was not sent, or the cluster is overloaded. See may_have_executed and Retry-After."}
        "504": {$ref: "#/components/responses/Problem", description: The request may have executed.}
  /v1/epochs:
    get:
      operationId: getEpochs
      security: [{token: []}, {certificate: []}]
      responses:
        "200": {description: "The epochs.json for every receipt so far. Some receipts of earlier releases, and those from before growth that raised f by two, also need verify --allow-unendorsed.", content: {application/json: {}}}
        "401": {$ref: "#/components/responses/Problem"}
        "503": {$ref: "#/components/responses/Problem"}
  /v1/revoked-receipts:
    get:
      operationId: listRevokedReceipts
      security: [{token: []}, {certificate: []}]
      parameters:
        - {name: offset, in: query, schema: {type: integer, minimum: 0, default: 0}}
      responses:
        "200":
          description: The caller's receipts whose result may be wrong, oldest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RevokedReceipts"}
        "400": {$ref: "#/components/responses/Problem"}
        "401": {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      responses:
        "200": {description: Metrics in the Prometheus text format.}
  /livez:
    get:
      operationId: getLiveness
      responses:
        "200": {description: The process runs.}
  /readyz:
    get:
      operationId: getReadiness
      responses:
        "200": {description: A recent certified state gives every object a quorum and lists a key.}
        "503": {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: getDescription
      responses:
        "200": {description: This document.}
        "503": {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The content of the caller's token file.}
    certificate: {type: mutualTLS, description: The caller's certificate in the key directory.}
  responses:
    Problem:
      description: RFC 9457 problem details.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    Problem:
      type: object
      required: [type, title, status, detail, may_have_executed]
      properties:
        type: {type: string, format: uri}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        may_have_executed:
          type: boolean
          description: False only if this attempt certainly did not execute.
    RevokedReceipts:
      type: object
      properties:
        total_count: {type: integer}
        revoked_receipts:
          type: array
          maxItems: 1000
          items: {$ref: "#/components/schemas/RevokedReceipt"}
    RevokedReceipt:
      type: object
      properties:
        client: {type: integer}
        request_id: {type: string}
        object: {type: integer}
        height: {type: integer, format: int64}
    Receipt:
      type: object
      required: [object, view, height, index, log_time_ms, signers]
      properties:
        object: {type: integer}
        view: {type: integer, format: int64}
        height: {type: integer, format: int64}
        index: {type: integer}
        log_time_ms: {type: integer, format: int64}
        signers: {type: array, items: {type: string}}
        epoch: {type: integer, description: The epoch that epochs.json must reach.}
        request_id: {type: string, contentEncoding: base16}
        record:
          type: string
          contentEncoding: base64
          description: Everything that `cordon verify` needs besides the genesis file and epochs.json.
    Response:
      type: object
      required: [request, result, receipt]
      properties:
        request: {type: object, description: The request as it was received.}
        result: {$ref: "#/components/schemas/Result"}
        receipt: {$ref: "#/components/schemas/Receipt"}
