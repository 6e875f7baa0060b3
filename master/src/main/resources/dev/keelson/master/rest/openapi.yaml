openapi: 3.1.0
info:
  title: Keelson REST API
  version: "1"
  description: |
    The leader serves the operations under /api/v1; every one is idempotent. `x-role` is the least
    token that an operation accepts, in the order ANONYMOUS, VIEWER, SUBMITTER, OPERATOR (the node
    token). Times are milliseconds since the Unix epoch. Clients ignore unknown properties.
    For the web UI, a follower forwards the JSON of a request with the header Keelson-Forward to the leader.
security: [{ token: [] }]
paths:
  /api/v1/jobs:
    post:
      summary: Plan a script and start its job. The response follows the job's durable log entry.
      x-role: SUBMITTER
      parameters:
        - name: Keelson-Generation
          in: header
          description: |
            0, or the value of this header in the last response. Repeat a request that gets status 412
            with that response's value. Any other 4xx response that has the header is final for all
            earlier attempts with the same requestId. Without the header, a requestId that was refused
            gets status 412.
          schema: { type: integer, minimum: 0 }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SubmitJobRequest" } } }
      responses:
        "200":
          description: The job of this request id.
          content: { application/json: { schema: { $ref: "#/components/schemas/SubmitJobResponse" } } }
        default: { $ref: "#/components/responses/Error" }
    get:
      summary: List the jobs in the history, oldest first, without their stages.
      x-role: VIEWER
      parameters:
        - { name: search, in: query, description: "Text in the id, name, tables, group, user, catalog changes or error, in any letter case.", schema: { type: string } }
        - { name: state, in: query, schema: { type: string } }
        - { name: limit, in: query, description: "Returns one page, with the unfinished jobs first and then the newest first.", schema: { type: integer, minimum: 0 } }
        - { name: offset, in: query, schema: { type: integer, minimum: 0, default: 0 } }
      responses:
        "200":
          description: The jobs.
          content: { application/json: { schema: { $ref: "#/components/schemas/JobList" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/edit-checks:
    post:
      summary: Compare a script with the stream job of its resumeJobId, without changing anything.
      x-role: SUBMITTER
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SubmitJobRequest" } } }
      responses:
        "200":
          description: What a submission of the request would do.
          content: { application/json: { schema: { $ref: "#/components/schemas/EditReport" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}:
    get:
      summary: Get the status of a job.
      x-role: VIEWER
      parameters:
        - $ref: "#/components/parameters/Id"
        - name: waitMillis
          in: query
          description: How long to wait for the job to finish; values above 30000 mean 30000.
          schema: { type: integer, minimum: 0, default: 0 }
      responses:
        "200": { $ref: "#/components/responses/Job" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/logs:
    get:
      summary: Get the job's events, and the workers' events while it ran.
      x-role: VIEWER
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { $ref: "#/components/responses/Log" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/samples:
    get:
      summary: Get the figures of a batch job's run, or of a stream job's last 12 minutes.
      x-role: VIEWER
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200":
          description: The samples, oldest first.
          content: { application/json: { schema: { $ref: "#/components/schemas/JobSamples" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/result:
    get:
      summary: Get a page of the rows of a succeeded script's last query.
      x-role: SUBMITTER
      parameters:
        - $ref: "#/components/parameters/Id"
        - { name: pageToken, in: query, description: The previous page's nextPageToken., schema: { type: string } }
        - name: segment
          in: query
          description: Restricts the pages to one of the result's consecutive parts, so that several can be read at once. A pageToken applies only to its segment.
          schema: { type: integer, minimum: 0 }
        - name: pageFormat
          in: query
          description: CSV is RFC 4180, with an empty field for NULL. CSV_HEADER puts the column names before the page's rows.
          schema: { type: string, enum: [JSON, CSV, CSV_HEADER], default: JSON }
      responses:
        "200":
          description: The page.
          headers:
            Keelson-Segment-Count: { description: The number of segments., schema: { type: integer } }
            Keelson-Next-Page-Token: { description: 'The next pageToken, or "end" on the last page.', schema: { type: string } }
          content:
            application/json: { schema: { $ref: "#/components/schemas/ResultPage" } }
            text/csv: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/cancel:
    post:
      summary: Cancel a job. A decided batch commit is cancelled only if it stalls before any table changes.
      x-role: SUBMITTER
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { $ref: "#/components/responses/Job" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/stop:
    post:
      summary: End a stream job after one more checkpoint. Waits up to 10 s for that.
      x-role: SUBMITTER
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { $ref: "#/components/responses/Job" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/savepoint:
    post:
      summary: Copy the last checkpoint of a stream job to a savepoint. Waits up to 10 s; repeat the request until it is complete.
      x-role: SUBMITTER
      parameters: [{ $ref: "#/components/parameters/Id" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/SavepointRequest" } } }
      responses:
        "200":
          description: The savepoint.
          content: { application/json: { schema: { $ref: "#/components/schemas/SavepointStatus" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/resolve:
    post:
      summary: End a COMMITTING job as ABANDONED, and wait up to 2 s for the outcomes of its tables. A stream job stays resumable.
      x-role: OPERATOR
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { $ref: "#/components/responses/Job" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/jobs/{id}/delete:
    post:
      summary: Delete the checkpoint of an ended stream job, which then leaves the history.
      x-role: SUBMITTER
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { $ref: "#/components/responses/Job" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/session:
    get:
      summary: Get the token's role and the masters' URLs. Every master answers.
      x-role: VIEWER
      responses:
        "200":
          description: The session.
          content: { application/json: { schema: { $ref: "#/components/schemas/SessionStatus" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/groups:
    get:
      summary: List the resource groups and their queues.
      x-role: VIEWER
      responses:
        "200":
          description: The groups.
          content: { application/json: { schema: { $ref: "#/components/schemas/GroupList" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/cluster:
    get:
      summary: Get the leader's view of all nodes.
      x-role: VIEWER
      responses:
        "200": { $ref: "#/components/responses/Cluster" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/cluster/events:
    get:
      summary: Get the last 2,000 changes of worker states.
      x-role: VIEWER
      responses:
        "200": { $ref: "#/components/responses/Log" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/drain:
    post:
      summary: Start moving tasks and shuffle data off a worker. Its state becomes DRAINED.
      x-role: OPERATOR
      parameters: [{ $ref: "#/components/parameters/Id" }]
      responses:
        "200": { $ref: "#/components/responses/Cluster" }
        default: { $ref: "#/components/responses/Error" }
  /api/v1/nodes/{id}/replace:
    post:
      summary: Remove a master from the group and add another, which must be running.
      x-role: OPERATOR
      parameters: [{ $ref: "#/components/parameters/Id" }]
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ReplaceMasterRequest" } } }
      responses:
        "200": { $ref: "#/components/responses/Cluster" }
        default: { $ref: "#/components/responses/Error" }
  /health:
    get:
      summary: Check that this master's process answers.
      x-role: ANONYMOUS
      security: []
      responses: { "200": { description: It answers. } }
  /ready:
    get:
      summary: Check that this master votes, knows the leader and has caught up with its log.
      x-role: ANONYMOUS
      security: []
      responses: { "200": { description: It does. }, "503": { description: The body states the cause. } }
  /metrics:
    get:
      summary: Get this master's metrics in the Prometheus text format.
      x-role: VIEWER
      responses: { "200": { description: The metrics. } }
components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: "A shared token, or a JWT of the identity provider, whose user may be limited to its own jobs." }
  parameters:
    Id: { name: id, in: path, required: true, schema: { type: string } }
  responses:
    Job:
      description: The status of the job.
      content: { application/json: { schema: { $ref: "#/components/schemas/JobStatus" } } }
    Cluster:
      description: The status of the cluster.
      content: { application/json: { schema: { $ref: "#/components/schemas/ClusterStatus" } } }
    Log:
      description: The entries, oldest first.
      content: { application/json: { schema: { $ref: "#/components/schemas/JobLog" } } }
    Error:
      description: |
        400 invalid request or SQL; 401 unknown token; 403 insufficient token; 404 no such job or
        node; 409 wrong state; 412 stale generation; 413 body above 8 MiB; 421 not the leader; 422 unusable input or sink;
        429 too many jobs; 503 no quorum. None of these had an effect. 504: the outcome is unknown,
        so repeat the request.
      content: { application/json: { schema: { $ref: "#/components/schemas/ApiError" } } }
  schemas:
    ApiError:
      type: object
      properties:
        code: { type: string }
        message: { type: string }
        leaderUrl: { type: [string, "null"], description: With status 421. }
    SubmitJobRequest:
      type: object
      required: [requestId, script]
      properties:
        requestId: { type: string, maxLength: 200, description: A retry with the same id creates one job. }
        script: { type: string }
        options: { type: object, additionalProperties: { type: string } }
        baseDirectory: { type: [string, "null"], description: Resolves the script's relative paths. Without it they are refused. }
        resumeJobId: { type: [string, "null"], description: The id of a stream job or the URI of a savepoint. }
        replace: { type: [boolean, "null"], description: The job of resumeJobId is running and stops when the new job starts. }
    EditReport:
      type: object
      properties:
        changes:
          type: array
          items:
            type: object
            properties:
              kind: { enum: [KEPT, CHANGED, NEW, DROPPED] }
              description: { type: string }
        addedColumns: { type: array, items: { type: string } }
        refusal: { type: [string, "null"], description: Absent if the request's options suffice. }
    SavepointRequest:
      type: object
      required: [requestId]
      properties:
        requestId: { type: string }
    SavepointStatus:
      type: object
      properties:
        uri: { type: string }
        complete: { type: boolean }
        checkpointId: { type: integer }
    SubmitJobResponse:
      type: object
      properties:
        jobId: { type: string }
        state: { enum: [SUCCEEDED, FAILED, CANCELLED, STOPPED, ABANDONED, null], description: Null unless the job has already ended. }
    JobList:
      type: object
      properties:
        jobs: { type: array, items: { $ref: "#/components/schemas/JobStatus" } }
        matchCount: { type: integer, description: The matching jobs on all pages. }
        countsByState: { type: object, additionalProperties: { type: integer }, description: Of all jobs in the history that the caller can list. }
    SessionStatus:
      type: object
      properties:
        role: { enum: [VIEWER, SUBMITTER, OPERATOR] }
        user: { type: [string, "null"], description: Null for a shared token. }
        masterUrls: { type: array, items: { type: string } }
    GroupList:
      type: object
      properties:
        groups: { type: array, items: { $ref: "#/components/schemas/GroupStatus" } }
    GroupStatus:
      type: object
      properties:
        name: { type: string }
        guaranteedPercent: { type: integer }
        maxPercent: { type: integer }
        runningJobCount: { type: integer }
        maxRunningJobCount: { type: integer }
        runningTaskCount: { type: integer }
        queuedJobIds: { type: array, items: { type: string } }
    JobStatus:
      type: object
      properties:
        id: { type: string }
        name: { type: string, description: "The pipeline.name, or else the tables that the job writes." }
        user: { type: [string, "null"], description: The submitter; null if that had a shared token. }
        state: { enum: [QUEUED, RUNNING, COMMITTING, SUCCEEDED, FAILED, CANCELLED, STOPPED, ABANDONED] }
        progress: { type: [number, "null"], description: From 0 to 1; null for a stream job. }
        submitTimeMillis: { type: integer }
        endTimeMillis: { type: [integer, "null"] }
        error: { oneOf: [{ $ref: "#/components/schemas/ApiError" }, { type: "null" }] }
        waitCauses: { type: array, items: { type: string } }
        warnings: { type: array, items: { type: string }, description: Current problems that do not delay the job. }
        hasResult: { type: boolean }
        tasks: { $ref: "#/components/schemas/TaskTotals" }
        stages: { type: array, items: { $ref: "#/components/schemas/StageStatus" } }
        stream: { oneOf: [{ $ref: "#/components/schemas/StreamStatus" }, { type: "null" }] }
        tables: { type: array, items: { $ref: "#/components/schemas/TableStatus" }, description: Empty unless the job is ABANDONED. }
    TableStatus:
      type: object
      properties:
        name: { type: string, description: The table's name in the script. }
        location: { type: string }
        state: { enum: [PUBLISHED, UNPUBLISHED, UNKNOWN], description: Whether the table holds the abandoned commit. Only UNKNOWN can change. }
        cause: { type: [string, "null"], description: Why the state is UNKNOWN. }
    TaskTotals:
      type: object
      properties:
        finishedTaskCount: { type: integer }
        taskSeconds: { type: number }
        recomputedTaskCount: { type: integer }
        recomputedTaskSeconds: { type: number }
        lostTaskSeconds: { type: number, description: How long attempts had run when their workers failed. }
        failedAttemptCount: { type: integer }
        spilledBytes: { type: integer }
        partial: { type: boolean, description: "The totals are only lower bounds, as after a failover." }
    StageStatus:
      type: object
      properties:
        id: { type: integer }
        name: { type: string }
        inputStageIds: { type: array, items: { type: integer } }
        taskCount: { type: integer }
        runningTaskCount: { type: integer }
        finishedTaskCount: { type: integer }
        outputRowCount: { type: integer }
        outputBytes: { type: integer }
        spilledBytes: { type: integer }
        taskSeconds: { type: number }
        meanTaskSeconds: { type: number, description: "Like the sum and the maximum, it includes running tasks." }
        maxTaskSeconds: { type: number }
        startSeconds: { type: number }
        endSeconds: { type: number }
        checkpointed: { type: boolean }
        partial: { type: boolean, description: The sizes and times omit finished tasks that only an earlier leader saw. }
        critical: { type: boolean, description: The stage is on the critical path. }
        operators: { type: array, items: { type: string } }
        sqlLines: { type: array, items: { type: string }, description: Line ranges of the script. }
    StreamStatus:
      type: object
      properties:
        checkpointId: { type: integer, description: The last checkpoint that all sinks hold. }
        checkpointTimeMillis: { type: integer }
        checkpointDurationMillis: { type: integer }
        eventCount: { type: integer }
        eventsPerSecond: { type: number }
        lagMillis: { type: integer }
        restartCount: { type: integer }
        workerIds: { type: array, items: { type: string } }
        parallelism: { type: integer }
        backlogEventCount: { type: [integer, "null"], description: Null if unknown. }
        unreachableReaderCount: { type: integer }
        deadLetterCount: { type: integer }
        stateBytes: { type: integer }
        partitions: { type: array, items: { $ref: "#/components/schemas/PartitionStatus" }, description: At most 1000 Kafka partitions. }
        unknownFields: { type: array, items: { type: string }, description: The properties that hold no measured value. }
    PartitionStatus:
      type: object
      properties:
        table: { type: string }
        partition: { type: string, description: TOPIC-INDEX }
        offset: { type: integer, description: That of the next record after the last checkpoint. }
        watermarkMillis: { type: [integer, "null"] }
    JobLog:
      type: object
      properties:
        entries: { type: array, items: { $ref: "#/components/schemas/Entry" } }
    Entry:
      type: object
      properties:
        timeMillis: { type: integer }
        level: { enum: [INFO, WARN, ERROR] }
        message: { type: string }
    JobSamples:
      type: object
      properties:
        samples: { type: array, items: { $ref: "#/components/schemas/Sample" } }
    Sample:
      type: object
      properties:
        timeMillis: { type: integer }
        progress: { type: number }
        recomputedTaskSeconds: { type: number }
        lostTaskSeconds: { type: number }
        eventsPerSecond: { type: [number, "null"] }
        lagMillis: { type: [integer, "null"] }
        checkpointDurationMillis: { type: [integer, "null"] }
    ResultPage:
      type: object
      properties:
        columns: { type: array, items: { $ref: "#/components/schemas/ResultColumn" } }
        rows: { type: array, items: { type: array, items: { type: [string, "null"] } } }
        nextPageToken: { type: [string, "null"] }
    ResultColumn:
      type: object
      properties:
        name: { type: string }
        type: { type: string }
    ClusterStatus:
      type: object
      properties:
        clusterId: { type: string }
        epoch: { type: integer }
        leaderCpuSeconds: { type: number }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeStatus" } }
    NodeStatus:
      type: object
      properties:
        id: { type: string }
        role: { enum: [master, worker] }
        rack: { type: [string, "null"] }
        address: { type: string }
        state: { enum: [ALIVE, SUSPECT, LOST, DRAINING, DRAINED, REMOVED, EXCLUDED, UNKNOWN] }
        leader: { type: boolean }
        slotCount: { type: integer }
        runningTaskCount: { type: integer }
    ReplaceMasterRequest:
      type: object
      properties:
        newNodeId: { type: [string, "null"] }
        newAddress: { type: [string, "null"], description: HOST:PORT of the new master's node port. }
