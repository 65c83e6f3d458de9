openapi: 3.1.0
info:
  title: Vatwork HTTP API
  version: "1"
  description: Calls components through the client address of any node.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: https://{address}
    variables:
      address: { default: "localhost:7400", description: A node's client address. }
security:
  - token: []

paths:
  /v1/components/{name}/call/{method}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/Method"
      - $ref: "#/components/parameters/IdempotencyKey"
      - $ref: "#/components/parameters/FirstAttempt"
    post:
      operationId: callComponent
      summary: Call a method of a component's root object
      description: References in the outcome are released. Use a session to keep or pass them.
      requestBody: { $ref: "#/components/requestBodies/Arguments" }
      responses: &outcome
        "200": { $ref: "#/components/responses/Result" }
        default: { $ref: "#/components/responses/Error" }
  /v1/components/{name}/send/{method}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/Method"
      - $ref: "#/components/parameters/IdempotencyKey"
      - $ref: "#/components/parameters/FirstAttempt"
    post:
      operationId: sendToComponent
      summary: Send a one-way message; the result is null once it is saved
      requestBody: { $ref: "#/components/requestBodies/Arguments" }
      responses: *outcome
  /v1/components/{name}/results/{key}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/Key"
    get:
      operationId: fetchComponentResult
      summary: Wait for the outcome of an earlier request with an idempotency key
      responses: *outcome
  /v1/components/{name}/generation:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getComponentGeneration
      summary: Read the ID and generation, one of which changes whenever the component's state is rewound
      responses:
        "200":
          description: The component that has the name, and its generation.
          content:
            application/json:
              schema:
                type: object
                required: [component, generation]
                properties:
                  component: { type: string }
                  generation: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Error" }

  /v1/streams/{name}/read:
    parameters:
      - { name: name, in: path, required: true, description: A stream that the token grants., schema: { type: string } }
    post:
      operationId: readStream
      summary: Read one page of events; it changes nothing, so it can be repeated
      description: Refuses a cursor with 400 `invalid_cursor`, or 409 `cursor_invalidated` or `cursor_expired`.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                cursor: { type: [string, "null"], description: The previous page's. }
                start: { enum: [oldest, end], default: oldest, description: Applies without a cursor. }
                wait_ms: { type: integer, minimum: 0, maximum: 60000, default: 0, description: How long to wait for an event. }
                limit: { type: integer, minimum: 1, maximum: 10000, default: 10000 }
                only_backed_up: { type: boolean, default: false }
                skips_expired: { type: boolean, default: false, description: Continue after `cursor_expired`. }
                allows_rewind: { type: boolean, default: false, description: Continue after `cursor_invalidated`. }
                member:
                  type: object
                  description: One of `count` consumers that divide the partitions. By default the cursor's.
                  required: [index, count]
                  properties:
                    index: { type: integer, minimum: 0 }
                    count: { type: integer, minimum: 1 }
      responses:
        "200":
          description: Store `cursor` atomically with the effects of `events`.
          content:
            application/json:
              schema:
                type: object
                required: [events, cursor, has_more, unavailable_partitions, reset_partitions, withheld_unix_time_us]
                properties:
                  events:
                    type: array
                    items:
                      type: object
                      required: [id, component, incarnation, module, trace, unix_time_us, schema_version]
                      properties:
                        id: { type: string, description: Unique and never reused. A delivery that a restore repeats gives its events new IDs; see only_backed_up. }
                        component: { type: string }
                        incarnation: { type: integer, format: int64 }
                        module: { type: string }
                        trace: { type: integer, format: int64 }
                        unix_time_us: { type: integer, format: int64 }
                        schema_version: { type: integer, format: int64 }
                        body: { $ref: "#/components/schemas/Value" }
                        encoded_body: { type: string, description: CBOR in hexadecimal. Replaces a `body` that has no JSON form. }
                  cursor: { type: string }
                  has_more: { type: boolean }
                  unavailable_partitions: { type: array, items: { type: integer } }
                  reset_partitions: { type: array, items: { type: integer }, description: Where the cursor has skipped expired events or was rewound. }
                  withheld_unix_time_us: { type: [integer, "null"], format: int64, description: The time of the oldest event that only_backed_up withholds. }
        default: { $ref: "#/components/responses/Error" }

  /v1/sessions:
    post:
      operationId: openSession
      summary: Open a session, which holds references
      parameters:
        - name: Idempotency-Key
          in: header
          description: Returns or continues the session that this key has opened for the same component.
          schema: { type: string, minLength: 1, maxLength: 128 }
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                component:
                  type: string
                  description: Places the session in this component's host, or with a key in its home, which makes calls to it faster.
                idle_timeout_s: { type: integer, format: int32, minimum: 1, maximum: 7776000, default: 3600 }
      responses:
        "200":
          description: The new session.
          content:
            application/json:
              schema:
                type: object
                required: [session]
                properties:
                  session: { type: string, examples: [s2.1.17] }
        default: { $ref: "#/components/responses/Error" }
  /v1/sessions/{session}:
    parameters:
      - $ref: "#/components/parameters/Session"
    delete:
      operationId: closeSession
      summary: Free a session's references and stored results
      responses: *outcome
  /v1/sessions/{session}/import/{name}:
    parameters:
      - $ref: "#/components/parameters/Session"
      - $ref: "#/components/parameters/Name"
    post:
      operationId: importRoot
      summary: Get a reference to a component's root object
      responses: *outcome
  /v1/sessions/{session}/results/{key}:
    parameters:
      - $ref: "#/components/parameters/Session"
      - $ref: "#/components/parameters/Key"
    get:
      operationId: fetchSessionResult
      summary: Wait for the outcome of an earlier request with an idempotency key
      responses: *outcome
  /v1/sessions/{session}/references/{reference}:
    parameters: &reference
      - $ref: "#/components/parameters/Session"
      - $ref: "#/components/parameters/Reference"
      - $ref: "#/components/parameters/IdempotencyKey"
      - $ref: "#/components/parameters/FirstAttempt"
    delete:
      operationId: releaseReference
      summary: Release a reference
      responses: *outcome
  /v1/sessions/{session}/references/{reference}/call/{method}:
    parameters: &invocation
      - $ref: "#/components/parameters/Session"
      - $ref: "#/components/parameters/Reference"
      - $ref: "#/components/parameters/Method"
      - $ref: "#/components/parameters/IdempotencyKey"
      - $ref: "#/components/parameters/FirstAttempt"
    post:
      operationId: callReference
      summary: Call a method of an object or a promise
      requestBody: { $ref: "#/components/requestBodies/Arguments" }
      responses: *outcome
  /v1/sessions/{session}/references/{reference}/send/{method}:
    parameters: *invocation
    post:
      operationId: sendToReference
      summary: Send a one-way message; the result is null once it is saved
      requestBody: { $ref: "#/components/requestBodies/Arguments" }
      responses: *outcome
  /v1/sessions/{session}/references/{reference}/watch:
    parameters: *reference
    post:
      operationId: watchPromise
      summary: Wait for a promise to settle
      responses: *outcome
  /v1/sessions/{session}/references/{reference}/monitor:
    parameters: *reference
    post:
      operationId: monitorObject
      summary: Wait for an object's owner to terminate; the result is the proof
      responses: *outcome
  /v1/sessions/{session}/references/{reference}/check-proof/{proof}:
    parameters:
      - $ref: "#/components/parameters/Session"
      - $ref: "#/components/parameters/Reference"
      - { name: proof, in: path, required: true, schema: { type: string, examples: ["proof:1.5"] } }
    post:
      operationId: checkProof
      summary: Ask whether a proof shows that the object's owner terminated
      responses: *outcome

  /v1/modules:
    post:
      operationId: uploadModule
      summary: Store a module, and get its hash as `module`
      requestBody:
        content:
          application/wasm:
            schema: { type: string, format: binary, maxLength: 8388608 }
      responses: &report
        "200":
          description: What the summary names.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }
  /v1/rollouts:
    get:
      operationId: listRollouts
      summary: List the `rollouts`, oldest first
      responses: *report
    post:
      operationId: startRollout
      summary: Start a release or a rollback, once for each Idempotency-Key, and get the rollout with its `id`
      requestBody: &plan
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RolloutPlan" }
      responses: *report
  /v1/rollouts/dry-run:
    post:
      operationId: previewRollout
      summary: Do a dry run of every upgrade, and get the totals, `warnings` and `failures`
      requestBody: *plan
      responses: *report
  /v1/rollouts/shadow:
    post:
      operationId: shadowRollout
      summary: Do a dry run, then run sampled deliveries on the new module for the soak, and get the `shadow_findings` too
      requestBody: *plan
      responses: *report
  /v1/rollouts/{rollout}:
    parameters: &rollout
      - { name: rollout, in: path, required: true, schema: { type: integer } }
    get:
      operationId: getRollout
      summary: Read the `state`, `progress`, `halt_reason` and `observation.methods`
      responses: *report
  /v1/rollouts/{rollout}/targets:
    parameters: *rollout
    get:
      operationId: listRolloutTargets
      summary: List the `targets` and their outcomes
      responses: *report
  /v1/rollouts/{rollout}/promote:
    parameters: *rollout
    post:
      operationId: promoteRollout
      summary: Start the next stage of a rollout that is awaiting_promotion
      responses: *report
  /v1/rollouts/{rollout}/resume:
    parameters: *rollout
    post:
      operationId: resumeRollout
      summary: Continue an interrupted rollout, or with `force` a halted one
      requestBody:
        content:
          application/json:
            schema: { type: object, properties: { force: { type: boolean } } }
      responses: *report
  /v1/rollouts/{rollout}/abort:
    parameters: *rollout
    post:
      operationId: abortRollout
      summary: End a rollout permanently
      responses: *report
  /v1/tags:
    get:
      operationId: listModuleTags
      summary: List the `tags` and their modules
      responses: *report
  /v1/tags/{tag}:
    parameters:
      - { name: tag, in: path, required: true, schema: { type: string, pattern: "^[a-z0-9._-]{1,28}$" } }
    put:
      operationId: setModuleTag
      summary: Make later spawns with the tag get a module
      requestBody:
        content:
          application/json:
            schema: { type: object, required: [module], properties: { module: { type: string } } }
      responses: *report
    delete:
      operationId: deleteModuleTag
      summary: Delete a tag
      responses: *report

  /v1/components/{name}/state:
    parameters:
      - $ref: "#/components/parameters/NameOrId"
      - $ref: "#/components/parameters/Cursor"
    get:
      operationId: readState
      summary: Read one page of a component's records
      responses:
        "200":
          description: A page, which can be empty although `cursor` is not null.
          content:
            application/json:
              schema:
                type: object
                required: [component, records, cursor]
                properties:
                  component: { type: string }
                  records: { type: array, items: { $ref: "#/components/schemas/StateRecord" } }
                  cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/components/{name}/queue:
    parameters:
      - $ref: "#/components/parameters/NameOrId"
      - $ref: "#/components/parameters/Cursor"
    get:
      operationId: readQueue
      summary: Read one page of the events that wait for a component
      responses:
        "200":
          description: A page. The first one has the event whose trap has suspended the component.
          content:
            application/json:
              schema:
                type: object
                required: [component, queued_event_count, events, cursor]
                properties:
                  component: { type: string }
                  queued_event_count: { type: integer, format: int64 }
                  poison_event: { oneOf: [{ $ref: "#/components/schemas/QueuedEvent" }, { type: "null" }] }
                  events: { type: array, items: { $ref: "#/components/schemas/QueuedEvent" } }
                  cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/components/{name}/resume:
    parameters:
      - $ref: "#/components/parameters/NameOrId"
    post:
      operationId: resumeComponent
      summary: Resume a component, optionally after turning its poison event into a dead letter
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                skip: { type: boolean }
                trap: { type: integer, format: int64, description: Required while the dead letter of an earlier skip exists. }
      responses:
        "200":
          description: The status after the next delivery.
          content:
            application/json:
              schema:
                type: object
                required: [component, status]
                properties:
                  component: { type: string }
                  status: { type: string, enum: [running, suspended, terminated] }
                  reason: { type: string }
                  dead_letter: { type: integer, format: int64 }
                  is_repetition: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /v1/components/{name}/move:
    parameters:
      - $ref: "#/components/parameters/NameOrId"
    post:
      operationId: moveComponent
      summary: Move a component to another shard; after a 409 it runs where it did
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [shard]
              properties:
                shard: { type: integer, format: int32, minimum: 1 }
                max_pause_ms: { type: integer, format: int64, default: 250 }
                pin: { type: boolean, default: true, description: Exempts it from automatic placement. }
      responses:
        "200":
          description: It runs in `shard`.
          content:
            application/json:
              schema:
                type: object
                required: [previous_shard, shard, pause_us]
                properties:
                  previous_shard: { type: integer, format: int32 }
                  shard: { type: integer, format: int32 }
                  pause_us: { type: integer, format: int64 }
        default: { $ref: "#/components/responses/Error" }
  /v1/traces/{trace}:
    parameters:
      - { name: trace, in: path, required: true, schema: { type: string, pattern: "^[0-9]+$" } }
    get:
      operationId: listTraceEvents
      summary: List what carries a trace ID
      responses:
        "200":
          description: Each has `component`, `name`, and `log`, `trap`, `dead_letter`, `waiting` or `incomplete`.
          content:
            application/json:
              schema:
                type: object
                required: [events]
                properties:
                  events: { type: array, items: { type: object } }
        default: { $ref: "#/components/responses/Error" }
  /v1/audit:
    parameters:
      - $ref: "#/components/parameters/Cursor"
    get:
      operationId: listAuditRecords
      summary: Read one page of the audit log, after the sequence number in `cursor`
      responses:
        "200":
          description: Each has `sequence`, `unix_time_us`, `token`, `token_label` and `action`.
          content:
            application/json:
              schema:
                type: object
                required: [records, cursor]
                properties:
                  records: { type: array, items: { type: object } }
                  cursor: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the valid tokens
      responses:
        "200":
          description: Each has `id`, `label` and `grant`, and `expiry_unix_time_us` if it expires.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: { type: array, items: { type: object } }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: createToken
      summary: Create a token
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [label, grant]
              properties:
                label: { type: string }
                grant:
                  examples: [operator, unaudited_operator, viewer, state_viewer, backup, { roots: [counter] }, { consumer: { streams: [trades], roots: [] } }, { release: { labels: { app: bank }, tags: [] } }]
                expires_in_s: { type: integer, format: int64 }
                client: { examples: [automatic, new, { replaces: 17 }] }
      responses:
        "200":
          description: The secret `token` is not shown again.
          content:
            application/json:
              schema:
                type: object
                required: [id, label, token]
                properties:
                  id: { type: integer, format: int64 }
                  label: { type: string }
                  token: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/tokens/{token}:
    parameters:
      - { name: token, in: path, required: true, schema: { type: integer, format: int64 } }
    delete:
      operationId: revokeToken
      summary: Revoke a token, and wait up to 35 s until no shard accepts it
      responses:
        "200":
          description: No shard accepts the token. If it is the caller's own, only this node is known to refuse it.
          content:
            application/json:
              schema:
                type: object
                required: [id, unconfirmed_nodes]
                properties:
                  id: { type: integer, format: int64 }
                  unconfirmed_nodes:
                    description: These may serve it their status and metrics until they reach the cluster.
                    type: array
                    items: { type: integer }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    Name: { name: name, in: path, required: true, schema: { type: string, examples: [counter] } }
    NameOrId: { name: name, in: path, required: true, schema: { type: string, examples: [counter, c2.1.17] } }
    Cursor: { name: cursor, in: query, description: From the previous page., schema: { type: string } }
    Method: { name: method, in: path, required: true, schema: { type: string, maxLength: 128 } }
    Key: { name: key, in: path, required: true, schema: { type: string, maxLength: 128 } }
    Session: { name: session, in: path, required: true, schema: { type: string, examples: [s2.1.17] } }
    Reference: { name: reference, in: path, required: true, schema: { type: string, examples: ["object:3.17"] } }
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        Repeating a request with the same key, through any node, returns the first outcome. The key
        is kept for 24 hours after the outcome, or within a session for its idle timeout. A repeat
        through another session does not run, and gets a conflict.
      schema: { type: string, minLength: 1, maxLength: 128 }
    FirstAttempt:
      name: Vatwork-First-Attempt
      in: header
      description: >-
        The Unix time, in milliseconds, of the first request with this Idempotency-Key. A repeat
        whose key may have expired since then gets no_stored_result instead of running again.
        Without this header, a key cannot be used for a new call for at least 25 hours.
      schema: { type: integer, format: int64, minimum: 1000000000000, maximum: 9999999999999 }
  requestBodies:
    Arguments:
      description: The arguments by parameter name. At most 2 MiB. An empty body stands for {}.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: { $ref: "#/components/schemas/Value" }
  responses:
    Result:
      description: The request succeeded.
      headers:
        Vatwork-Trace:
          description: The trace ID of the log records that this request causes.
          schema: { type: integer, format: int64 }
      content:
        application/json:
          schema:
            type: object
            required: [result]
            properties:
              result: { $ref: "#/components/schemas/Value" }
    Error:
      description: The request was refused, or its promise was rejected.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: { $ref: "#/components/schemas/Error" }
  schemas:
    RolloutPlan:
      description: Either `module` with `from`, `labels` or `tag`, or else `rollback_of`. See rollouts.md.
      type: object
      additionalProperties: false
      properties:
        module: { type: string }
        from: { type: string }
        labels: { type: object, additionalProperties: { type: string } }
        tag: { type: string }
        rollback_of: { type: integer }
        description: { type: string }
        arguments: { $ref: "#/components/schemas/Value" }
        stages: { type: array, items: { type: string }, examples: [["5", "10%", "100%"]] }
        soak_duration_ms: { type: integer, default: 30000 }
        concurrency: { type: integer }
        max_failure_count: { type: integer }
        max_trap_count: { type: integer }
        max_error_increase: { type: integer, default: 1 }
        max_slowdown: { type: integer, default: 3 }
        manual_promotion: { type: boolean }
        rollback_on_halt: { type: boolean }
        allow_removed_methods: { type: boolean }
        allow_irreversible: { type: boolean }
    StateRecord:
      type: object
      required: [kind, name, schema_version, is_durable, value]
      properties:
        kind: { type: string, enum: [root, object, entry, handler] }
        name: { type: string, description: "The object, collection or watcher, as a `$ref` names it." }
        schema: { type: [string, "null"] }
        schema_version: { type: integer, format: int64 }
        is_durable: { type: boolean }
        key: { $ref: "#/components/schemas/Value" }
        value: { $ref: "#/components/schemas/Value" }
    QueuedEvent:
      type: object
      required: [kind, entry_point]
      properties:
        kind: { type: string, enum: [call, send, notification, timer, migration] }
        entry_point: { type: string }
        sender: { type: [string, "null"] }
        target: { type: [string, "null"] }
        trace: { type: [integer, "null"], format: int64 }
        arguments: { $ref: "#/components/schemas/Value" }
        trap: { type: integer, format: int64, description: Only in a poison event. }
        cause: { type: string, description: Only in a poison event. }
    Value:
      description: >-
        Any JSON value, nested at most 64 deep. Integers are exact up to 128 bits. An object whose only
        key is $ref (a reference), $bytes (base64), $float (NaN, inf, -inf) or $map ([key, value]
        pairs) stands for what JSON lacks. Any other key that starts with $ is written with one more $.
    Error:
      type: object
      required: [kind, message]
      properties:
        kind:
          type: string
          enum:
            [failed, trapped, upgraded, abandoned, revoked, resolver_dropped, no_such_method,
             invalid_arguments, terminated, invalid_result, invalid_request, too_large, unauthenticated,
             permission_denied, not_found, unknown_session, no_stored_result, conflict, overloaded,
             key_of_predecessor, resend_refused, unavailable, invalid_cursor, cursor_invalidated, cursor_expired]
        message: { type: string }
        outcome_unknown: { type: boolean, description: "Whether the request may have taken effect, also through a method that passed on its result. Absent in a cause." }
        upgrade:
          type: object
          description: The outermost upgrade marker among the error and its causes.
          required: [component, incarnation, is_cause]
          properties:
            component: { $ref: "#/components/schemas/Value" }
            component_id: { type: string, description: The upgraded component. Absent if the session has just ended. }
            incarnation: { type: integer, format: int64 }
            is_cause: { type: boolean, description: Whether a component could have supplied the marker. }
        value: { $ref: "#/components/schemas/Value", description: The application's error (failed). }
        component: { $ref: "#/components/schemas/Value", description: "The component (upgraded, abandoned)." }
        retry_after_ms: { type: integer, format: int64, description: When to repeat the request (overloaded). }
        overload_cause:
          type: string
          description: What lacked capacity (overloaded). docs/overload.md lists the values; more may be added.
          example: downstream_queue
        overloaded_component: { type: string, description: "The ID of the overloaded component, if there is one and the token is an operator's (overloaded)." }
        incarnation: { type: integer, format: int64, description: "The incarnation that ended (upgraded, abandoned)." }
        proof: { $ref: "#/components/schemas/Value", description: The termination proof (terminated). }
        causes:
          type: array
          description: Wrapped rejections, outermost first. They are diagnostic; a component can supply them.
          items: { $ref: "#/components/schemas/Error" }
