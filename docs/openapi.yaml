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
    Request:
      description: An id has 1 to 64 bytes of UTF-8. A field that the operation lacks gets INVALID_ARGUMENT, unless it is null.
      oneOf:
      - {$ref: '#/components/schemas/RegisterRequest'}
      - {$ref: '#/components/schemas/AuthorizeRequest'}
      - {$ref: '#/components/schemas/ReverseRequest'}
      - {$ref: '#/components/schemas/RebillRequest'}
      - {$ref: '#/components/schemas/CancelRequest'}
      - {$ref: '#/components/schemas/ReinstateRequest'}
      - {$ref: '#/components/schemas/TransferRequest'}
      - {$ref: '#/components/schemas/UnassignRequest'}
      - {$ref: '#/components/schemas/GetRequest'}
      - {$ref: '#/components/schemas/HistoryRequest'}
      discriminator:
        propertyName: op
        mapping: {register: '#/components/schemas/RegisterRequest', authorize: '#/components/schemas/AuthorizeRequest', reverse: '#/components/schemas/ReverseRequest', rebill: '#/components/schemas/RebillRequest', cancel: '#/components/schemas/CancelRequest', reinstate: '#/components/schemas/ReinstateRequest', transfer: '#/components/schemas/TransferRequest', unassign: '#/components/schemas/UnassignRequest', get: '#/components/schemas/GetRequest', history: '#/components/schemas/HistoryRequest'}
    RegisterRequest:
      type: object
      required: [op, prescription_id, patient_id, drug_code, quantity_per_fill, fills, min_refill_interval_ms, valid_for_ms]
      properties:
        op:
          type: string
          enum: [register]
          default: register
        prescription_id: {type: string, minLength: 1, maxLength: 64}
        patient_id: {type: string, minLength: 1, maxLength: 64}
        drug_code: {type: string, minLength: 1, maxLength: 64}
        quantity_per_fill: {type: number, minimum: 0.001, maximum: 2147483647, description: At most three decimal places.}
        fills: {type: integer, minimum: 1}
        min_refill_interval_ms: {type: integer, format: int64, minimum: 0}
        valid_for_ms: {type: integer, format: int64, minimum: 1}
        assigned_pharmacy: {type: integer, description: The id of the only client that may claim it.}
        allows_override: {type: boolean}
    AuthorizeRequest:
      type: object
      required: [op, prescription_id, claim_id, quantity]
      properties:
        op:
          type: string
          enum: [authorize]
          default: authorize
        prescription_id: {type: string, minLength: 1, maxLength: 64}
        claim_id: {type: string, minLength: 1, maxLength: 64}
        quantity: {type: number, minimum: 0.001, maximum: 2147483647, description: At most three decimal places.}
        days_supply: {type: integer, minimum: 1, maximum: 999}
        override_reason: {type: string, minLength: 1, maxLength: 64}
        partial_claim_id: {type: string, minLength: 1, maxLength: 64}
    ReverseRequest:
      type: object
      required: [op, prescription_id, claim_id]
      properties:
        op:
          type: string
          enum: [reverse]
          default: reverse
        prescription_id: {type: string, minLength: 1, maxLength: 64}
        claim_id: {type: string, minLength: 1, maxLength: 64}
        pharmacy: {type: integer, description: 'The client id of the claim, if it is not the caller.'}
    RebillRequest:
      type: object
      required: [op, prescription_id, claim_id, new_claim_id, quantity]
      properties:
        op:
          type: string
          enum: [rebill]
          default: rebill
        prescription_id: {type: string, minLength: 1, maxLength: 64}
        claim_id: {type: string, minLength: 1, maxLength: 64}
        new_claim_id: {type: string, minLength: 1, maxLength: 64}
        quantity: {type: number, minimum: 0.001, maximum: 2147483647, description: At most three decimal places.}
        days_supply: {type: integer, minimum: 1, maximum: 999}
        override_reason: {type: string, minLength: 1, maxLength: 64}
        partial_claim_id: {type: string, minLength: 1, maxLength: 64}
    CancelRequest:
      type: object
      required: [op, prescription_id]
      properties:
        op:
          type: string
          enum: [cancel]
          default: cancel
        prescription_id: {type: string, minLength: 1, maxLength: 64}
    ReinstateRequest:
      type: object
      required: [op, prescription_id]
      properties:
        op:
          type: string
          enum: [reinstate]
          default: reinstate
        prescription_id: {type: string, minLength: 1, maxLength: 64}
    TransferRequest:
      type: object
      required: [op, prescription_id, to_pharmacy]
      properties:
        op:
          type: string
          enum: [transfer]
          default: transfer
        prescription_id: {type: string, minLength: 1, maxLength: 64}
        to_pharmacy: {type: integer, description: A client id.}
    UnassignRequest:
      type: object
      required: [op, prescription_id]
      properties:
        op:
          type: string
          enum: [unassign]
          default: unassign
        prescription_id: {type: string, minLength: 1, maxLength: 64}
    GetRequest:
      type: object
      required: [op, prescription_id]
      properties:
        op:
          type: string
          enum: [get]
          default: get
        prescription_id: {type: string, minLength: 1, maxLength: 64}
    HistoryRequest:
      type: object
      required: [op, prescription_id]
      properties:
        op:
          type: string
          enum: [history]
          default: history
        prescription_id: {type: string, minLength: 1, maxLength: 64}
        page: {type: integer, minimum: 0}
    Result:
      description: A denial is a result too.
      oneOf:
      - {$ref: '#/components/schemas/ApprovedResult'}
      - {$ref: '#/components/schemas/ReversedResult'}
      - {$ref: '#/components/schemas/CancelledResult'}
      - {$ref: '#/components/schemas/TransferredResult'}
      - {$ref: '#/components/schemas/RefillTooSoonResult'}
      - {$ref: '#/components/schemas/InvalidArgumentResult'}
      - {$ref: '#/components/schemas/FoundResult'}
      - {$ref: '#/components/schemas/StatusResult'}
      discriminator:
        propertyName: status
        mapping: {APPROVED: '#/components/schemas/ApprovedResult', REVERSED: '#/components/schemas/ReversedResult', CANCELLED: '#/components/schemas/CancelledResult', TRANSFERRED: '#/components/schemas/TransferredResult', REFILL_TOO_SOON: '#/components/schemas/RefillTooSoonResult', INVALID_ARGUMENT: '#/components/schemas/InvalidArgumentResult', FOUND: '#/components/schemas/FoundResult', REGISTERED: '#/components/schemas/StatusResult', ALREADY_EXISTS: '#/components/schemas/StatusResult', REINSTATED: '#/components/schemas/StatusResult', NOT_FOUND: '#/components/schemas/StatusResult', FORBIDDEN: '#/components/schemas/StatusResult', WRONG_PHARMACY: '#/components/schemas/StatusResult', EXPIRED: '#/components/schemas/StatusResult', QUANTITY_EXCEEDED: '#/components/schemas/StatusResult', NO_FILLS_LEFT: '#/components/schemas/StatusResult', OVERRIDE_DENIED: '#/components/schemas/StatusResult', NO_PARTIAL_FILL: '#/components/schemas/StatusResult', COMPLETION_EXISTS: '#/components/schemas/StatusResult', CLAIM_REVERSED: '#/components/schemas/StatusResult', CLAIM_CONFLICT: '#/components/schemas/StatusResult', CLAIM_LIMIT_REACHED: '#/components/schemas/StatusResult'}
    ApprovedResult:
      type: object
      required: [status, fill_number, fills_remaining]
      properties:
        status:
          type: string
          enum: [APPROVED]
        fill_number: {type: integer}
        fills_remaining: {type: integer}
        quantity_remaining: {type: number, description: For the completion of a partial fill.}
    ReversedResult:
      type: object
      required: [status]
      properties:
        status:
          type: string
          enum: [REVERSED]
        fill_released: {type: boolean}
    CancelledResult:
      type: object
      required: [status]
      properties:
        status:
          type: string
          enum: [CANCELLED]
        already_cancelled: {type: boolean}
    TransferredResult:
      type: object
      required: [status]
      properties:
        status:
          type: string
          enum: [TRANSFERRED]
        from_pharmacy: {type: integer, description: The client that was assigned.}
    RefillTooSoonResult:
      type: object
      required: [status]
      properties:
        status:
          type: string
          enum: [REFILL_TOO_SOON]
        next_fill_at_ms: {type: integer, format: int64}
    InvalidArgumentResult:
      type: object
      required: [status, field]
      properties:
        status:
          type: string
          enum: [INVALID_ARGUMENT]
        field: {type: string}
    FoundResult:
      type: object
      description: A history has only claims and the two counts, and a get the other fields.
      required: [status]
      properties:
        status:
          type: string
          enum: [FOUND]
        prescription_id: {type: string, minLength: 1, maxLength: 64}
        patient_id: {type: string, minLength: 1, maxLength: 64}
        drug_code: {type: string, minLength: 1, maxLength: 64}
        quantity_per_fill: {type: number, minimum: 0.001, maximum: 2147483647, description: At most three decimal places.}
        fills: {type: integer, minimum: 1}
        min_refill_interval_ms: {type: integer, format: int64, minimum: 0}
        valid_for_ms: {type: integer, format: int64, minimum: 1}
        assigned_pharmacy: {type: integer, description: The id of the only client that may claim it.}
        allows_override: {type: boolean}
        expires_at_ms: {type: integer, format: int64}
        fills_remaining: {type: integer}
        cancelled: {type: boolean}
        claims:
          type: array
          items: {$ref: '#/components/schemas/Claim'}
        page_count: {type: integer}
        unlisted_claim_count: {type: integer}
    StatusResult:
      type: object
      required: [status]
      properties:
        status:
          type: string
          enum: [REGISTERED, ALREADY_EXISTS, REINSTATED, NOT_FOUND, FORBIDDEN, WRONG_PHARMACY, EXPIRED, QUANTITY_EXCEEDED, NO_FILLS_LEFT, OVERRIDE_DENIED, NO_PARTIAL_FILL, COMPLETION_EXISTS, CLAIM_REVERSED, CLAIM_CONFLICT, CLAIM_LIMIT_REACHED]
    Claim:
      type: object
      required: [pharmacy, claim_id, reversed]
      properties:
        pharmacy: {type: integer, description: A client id.}
        claim_id: {type: string, minLength: 1, maxLength: 64}
        quantity: {type: number, minimum: 0.001, maximum: 2147483647, description: At most three decimal places.}
        approved_at_ms: {type: integer, format: int64}
        days_supply: {type: integer, minimum: 1, maximum: 999}
        override_reason: {type: string, minLength: 1, maxLength: 64}
        partial_claim_id: {type: string, minLength: 1, maxLength: 64}
        reversed: {type: boolean}
        reversed_at_ms: {type: integer, format: int64}
