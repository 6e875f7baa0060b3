# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code at the time
of its decision; the [manual](../README.md#documentation) describes the present. [`bugs/`](bugs) has a note for each bug, by area, named after its id.

## Data and formats

- [Three column layouts, immutable batches and slices](data-model.md)
- [Exact conversions and the function registry](exact-conversions.md)
- [Exact sums](exact-sums.md)
- [Text formats: speed, and files as people save them](formats.md)
- [One columnar JSON decoder](json-decoder.md)
- [Parquet: an own reader, writer and Snappy decoder](parquet.md)
- [Filters inside the Parquet reader](scan-filters.md)
- [Warnings from readers](reader-warnings.md)
- [Files and stores of other programs](foreign-files.md)
- [Delta tables that other engines share](delta-interoperability.md)
- [S3 throttling as backpressure](s3-backpressure.md)

## SQL and planning

- [The SQL front end: how much of Calcite to use](sql-front-end.md)
- [A generated grammar, and name resolution outside Calcite](grammar-and-binder.md)
- [Inferred filters and quadratic subqueries](inferred-filters.md)
- [Cutting stages from measured sizes](stage-planning.md)
- [Rounds of joins in one stage](join-chains.md)
- [A budget for planning](planning-budget.md)
- [Planning a scan of a million files](scan-manifests.md)
- [Whatever SQL is accepted takes effect](accepted-sql.md)
- [Trino's dialect](trino-dialect.md)

## Batch operators

- [Expressions: precompiled kernels against generated code](expressions.md)
- [Hash tables for aggregations and joins](hash-tables.md)
- [Aggregations of many groups](large-aggregations.md)
- [Group boundaries and other costs of multi-stage jobs](group-boundaries.md)
- [Large broadcast join tables](broadcast-join-tables.md)
- [Building shared join tables with several threads](parallel-join-builds.md)
- [Optimizer rules and kernels for common query patterns](query-patterns.md)
- [Join pages and their distribution](join-pages.md)
- [Sorts, top ranks and windows](sorting.md)
- [Long window frames and large values](long-frames.md)
- [Splitting hot window partitions](split-windows.md)
- [Hot keys after their first split](hot-keys.md)
- [Operator memory](operator-memory.md)
- [The nightly job in a fifth of its input's memory](low-memory.md)

## Shuffle

- [Pull against push shuffle](pull-against-push.md)
- [Packed rows in exchanges, windows and deduplication](packed-rows.md)
- [Fewer shuffle bytes: correlated columns and runs](correlated-columns.md)
- [The cost of a shuffled row](shuffle-speed.md)
- [2,000 maps times 2,000 reducers on 8 workers](small-shuffle-blocks.md)
- [Sub-partitions: splitting large partitions at their sources](sub-partitions.md)
- [The ranges of a partition on few workers](range-placement.md)
- [Prefetching ranges during the scan](range-prefetch.md)
- [Memory traffic between operators, and why wide rows are shuffled twice](exchange-memory-traffic.md)
- [The serial stages of a large job](serial-stages.md)
- [The size of output files](output-files.md)
- [The cost per pair of workers: proxies against confinement](two-level-exchange.md)

## Scheduling and recovery

- [Batch scheduler: soft state, lineage and queues](scheduler.md)
- [Stage latency: what a batch job waits for](stage-latency.md)
- [Reading ahead across scan tasks](scan-read-ahead.md)
- [Fixed costs per task](short-tasks.md)
- [Sharing a worker's slots and memory](sharing-a-worker.md)
- [Lineage checkpoints: what to copy, when and where](lineage-checkpoints.md)
- [Recovery latency: what each fault of the night run costs](recovery-latency.md)
- [Broken paths between live workers](broken-paths.md)
- [Workers that are reclaimed, with and without notice](preemptible-workers.md)
- [Slow workers](gray-failures.md)
- [Resource groups](resource-groups.md)
- [Disk pressure](disk-pressure.md)
- [Failures inside a worker](worker-failures.md)

## Masters and nodes

- [Raft: Ratis on the cluster's own transport, behind a vote gate](raft.md)
- [The leader: what it logs, when, and how many messages it sends](leader.md)
- [The fixed cost of a job and of a stage](fixed-costs.md)
- [Batching small queries](query-batching.md)
- [Leaving a silent worker, path or leader](failover.md)
- [What the masters store: passwords and files without an owner](stored-secrets-and-garbage.md)
- [Rolling upgrades: one version, activated through the log](rolling-upgrades.md)
- [JVM settings of the nodes](jvm-settings.md)
- [The first job of a cluster](cold-start.md)
- [The HTTP server: Netty in place of the JDK's](http-server.md)
- [A status that is right during an incident, and the Helm chart](incident-status.md)
- [The catalog in the replicated log](catalog.md)
- [Exporting a result as CSV](csv-export.md)
- [Trino's client protocol](trino-protocol.md)
- [Named users and grants](users.md)

## Connectors and commits

- [Publication on workers](publication-on-workers.md)
- [Connectors against the contracts of S3, Kafka, PostgreSQL and Delta](service-contracts.md)
- [The scan, the sinks and the commit on an object store](object-store-requests.md)
- [The outcome of an abandoned commit](commit-outcomes.md)
- [Request ids and refusals](request-ids.md)
- [What INSERT OVERWRITE does with partitions that it does not write](overwrite-contract.md)
- [DELETE, UPDATE and REPLACE WHERE on Delta tables](row-changes.md)
- [MERGE as one join](merge.md)
- [Patterns, malformed records, load keys and single files](file-loading.md)
- [Delta: statistics, deletion vectors and the features of other engines](delta-features.md)
- [ALTER TABLE, RESTORE, OPTIMIZE and VACUUM](table-commands.md)
- [Delta: concurrent writers](delta-conflicts.md)
- [Delta: deleting log files without losing the fence](delta-cleanup.md)
- [Delta: a million files in bounded memory](delta-large-tables.md)
- [Monitored directories: identifying files by text, and then by inode](monitored-file-identity.md)
- [Kafka source: fetching without KafkaConsumer](kafka-source.md)
- [One version of a bounded topic](bounded-topics.md)
- [PostgreSQL reads on workers, and writes that change nothing else](postgresql-connector.md)
- [PostgreSQL sinks are verified by a checksum](postgresql-checksums.md)

## Streams

- [Stream checkpoints, lag and recovery](stream-checkpoints.md)
- [Bounding the rows of a checkpoint](checkpoint-size.md)
- [Stream operators](stream-operators.md)
- [Stream operators whose cost follows the change](change-evaluators.md)
- [Keyed state of stream operators](stream-state.md)
- [State whose costs do not grow with its size](stream-large-state.md)
- [Sinks that the server bounds](sink-throughput.md)
- [Event time: watermarks per partition](event-time.md)
- [Watermarks follow arrival times](arrival-times.md)
- [Resuming a stream job across versions](resuming-streams.md)
- [The identity of stream state](state-identity.md)
- [Editing a running stream job](stream-edits.md)
- [Delta tables as streams](delta-streams.md)
- [Materialized views](materialized-views.md)
- [Upgrades that change a job's meaning](upgrade-changes.md)
- [A stream job detects changes of the bounded tables that it joins](changing-joined-tables.md)
- [Changelog sources and record formats](changelog-sources.md)
- [Temporal joins and refreshed tables](temporal-joins.md)
- [A warm standby against a restart of all tasks](stream-standby.md)
- [CPU time and state size per event](stream-cpu.md)
- [Three million events per second, and the Kafka sink](stream-rate.md)
- [Output expressions after the buffer, and reads during a sink's outage](stream-dead-ends.md)

## Measurements

- [The baseline, the tuned engine and the peers](baseline.md)
- [Every run of the engine comparison at 4a35be17](engine-comparison.md)
- [TPC-H and the feature benchmark](breadth.md)
- [TPC-H and TPC-DS against DuckDB](tpc-queries.md)
- [Scale: the bottleneck at 20, 60, 600 and 1,000 workers](scale.md)
- [The night run on 598 workers, beside the first release](night-run-at-scale.md)
- [Where the night run's time goes on 600 workers](time-profile.md)
- [600 workers on one machine](packed-cluster.md)
- [300 million scans per worker](real-volume.md)
- [Earlier figures](first-release-figures.md)
- [Figures of releases 272d3c3b and 6661d097](second-release-figures.md)
- [Series that the manual does not list](other-series.md)

## Verification

- [Verifying the night run](verification.md)
- [The history check](history-check.md)
- [Differential fuzzing of scripts and streams](differential-fuzzing.md)
- [Checking concurrent writers and publishers from outside](history-check-publishers.md)
- [The soak test](soak.md)
- [An independent check of the promises](last-check.md)
- [Trying the documentation as a new operator](operator-trial.md)
- [Making the test suite quick and repeatable](test-suite.md)
