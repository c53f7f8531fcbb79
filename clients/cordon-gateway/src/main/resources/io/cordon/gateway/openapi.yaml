openapi: 3.1.0
info:
  title: Cordon gateway
  version: "1"
  description: >-
    Sends requests to a Cordon cluster with the caller's client key and returns results whose receipts it has
    verified. The request and result schemas are those of the prescription service.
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
          schema: {const: return=minimal}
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
              schema:
                type: object
                properties:
                  total_count: {type: integer}
                  revoked_receipts:
                    type: array
                    maxItems: 1000
                    items:
                      type: object
                      properties:
                        client: {type: integer}
                        request_id: {type: string}
                        object: {type: integer}
                        height: {type: integer, format: int64}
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
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The content of the caller's token file.}
    certificate: {type: mutualTLS, description: The caller's certificate in the key directory.}
  responses:
    Problem:
      description: RFC 9457 problem details.
      content:
        application/problem+json:
          schema:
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
  schemas:
    Id:
      type: string
      description: 1 to 64 bytes of UTF-8.
      minLength: 1
      maxLength: 64
    Request:
      type: object
      required: [op, prescription_id]
      description: >-
        A field that the operation does not have is answered with INVALID_ARGUMENT, unless it is null.
        The schema checks only that an operation has its own fields, with their types, so omit the others.
        It lists op in lower case, and the gateway accepts any letter case.
      additionalProperties: {type: "null"}
      properties:
        op: {enum: [register, authorize, reverse, rebill, cancel, reinstate, get, history]}
        prescription_id: {$ref: "#/components/schemas/Id"}
        patient_id: {$ref: "#/components/schemas/Id"}
        drug_code: {$ref: "#/components/schemas/Id"}
        pharmacy: {type: integer, description: "For reverse: the client id of the claim, if it is not the caller."}
        quantity_per_fill: {type: integer}
        fills: {type: integer}
        min_refill_interval_ms: {type: integer, format: int64}
        valid_for_ms: {type: integer, format: int64}
        claim_id: {$ref: "#/components/schemas/Id"}
        new_claim_id: {$ref: "#/components/schemas/Id"}
        quantity: {type: integer}
        page: {type: integer, minimum: 0, default: 0}
      oneOf:
        - properties: {op: {const: register}}
          required: [patient_id, drug_code, quantity_per_fill, fills, min_refill_interval_ms, valid_for_ms]
        - properties: {op: {const: authorize}}
          required: [claim_id, quantity]
        - properties: {op: {const: reverse}}
          required: [claim_id]
        - properties: {op: {const: rebill}}
          required: [claim_id, new_claim_id, quantity]
        - properties: {op: {enum: [cancel, reinstate, get, history]}}
    Result:
      type: object
      required: [status]
      description: For get, FOUND also carries the fields of the registration.
      properties:
        status:
          enum: [REGISTERED, ALREADY_EXISTS, APPROVED, NOT_FOUND, CLAIM_REVERSED, CANCELLED, EXPIRED,
                 QUANTITY_EXCEEDED, NO_FILLS_LEFT, REFILL_TOO_SOON, REVERSED, FORBIDDEN, FOUND,
                 INVALID_ARGUMENT, CLAIM_LIMIT_REACHED, CLAIM_CONFLICT, REINSTATED]
        field: {type: string, description: The invalid field of INVALID_ARGUMENT.}
        fill_number: {type: integer}
        fills_remaining: {type: integer}
        already_cancelled: {type: boolean}
        fill_released: {type: boolean}
        next_fill_at_ms: {type: integer, format: int64}
        expires_at_ms: {type: integer, format: int64}
        cancelled: {type: boolean}
        page_count: {type: integer}
        unlisted_claim_count: {type: integer}
        claims:
          type: array
          items:
            type: object
            required: [pharmacy, claim_id, reversed]
            properties:
              pharmacy: {type: integer, description: The client id.}
              claim_id: {$ref: "#/components/schemas/Id"}
              quantity: {type: integer}
              approved_at_ms: {type: integer, format: int64}
              reversed: {type: boolean}
              reversed_at_ms: {type: integer, format: int64}
    Response:
      type: object
      required: [request, result, receipt]
      properties:
        request: {type: object, description: The request as it was received.}
        result: {$ref: "#/components/schemas/Result"}
        receipt:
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
