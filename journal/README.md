# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code at the time
of its decision; the [manual](../README.md#documentation) describes the present. This index gives each entry's conclusion, with the figures of its time.
[`bugs/`](bugs) has a note for each bug, by area, named after its id.

## Data and formats

- [Three column layouts, immutable batches and slices](data-model.md): Three layouts of immutable columns cover all types, so each loop exists at most three times and equality is bit equality.
- [Exact conversions and the function registry](exact-conversions.md): An implicit conversion checks each value, and numbers are compared without a common type, so no comparison rounds.
- [Exact sums](exact-sums.md): Wrap counts for integers and two doubles per group make a sum independent of the order of its rows.
- [Text formats: speed, and files as people save them](formats.md): Faster digit output and codecs write CSV about 1.5 times as fast and gzip 3.5 times, and an ambiguous file is refused instead of guessed.
- [One columnar JSON decoder](json-decoder.md): One decoder that scans a member of 96 records at a time cut a nested event from about 12,000 ns in a job to about 300 ns in a microbenchmark.
- [Parquet: an own reader, writer and Snappy decoder](parquet.md): The own reader is 10 to 25% faster than Trino's when warm and about twice as fast cold, and Snappy remains the largest cost.
- [Filters inside the Parquet reader](scan-filters.md): Decoding the remaining columns only for matching rows saved about a quarter of the CPU time of 20 TPC-DS queries with large scans.
- [A cache of decompressed Parquet pages](page-cache.md): Caching pages in idle memory makes repeated TPC-H queries 2.05 times as fast on 8 cores and 1.3 to 1.5 times on 32, which misses both targets against DuckDB.
- [Warnings from readers](reader-warnings.md): A reader that rounds values or may have misread a title gives one warning per column, because documented programs rule out a refusal.
- [Files and stores of other programs](foreign-files.md): Files from pandas, pyarrow and Spark exposed three wrong values, so readers now distrust defective statistics and convert or refuse legacy dates.
- [Delta tables that other engines share](delta-interoperability.md): A table stores its primary key and keeps its constraints through a replacement, and digests detect log files that another engine overwrites.
- [S3 throttling as backpressure](s3-backpressure.md): Adaptive limits and one listing per commit let a throttled job finish in 27 s, which had not finished after 204 s.
- [Defaults that gave a wrong result, a loss or a leak](defaults.md): A record whose missing column is in an undeclared field is refused, unambiguous envelopes are read, and the other silent defaults give the right result or name their remedy.

## SQL and planning

- [The SQL front end: how much of Calcite to use](sql-front-end.md): Keelson uses none of Calcite's optimizer, because views must be shared nodes of one plan that a new leader can continue.
- [A generated grammar, and name resolution outside Calcite](grammar-and-binder.md): Keelson replaces productions of Calcite's grammar at build time and resolves names itself, because token rewriting and Calcite's validator gave wrong rows.
- [Inferred filters and quadratic subqueries](inferred-filters.md): Five rewrites of batch plans push filters further and remove quadratic subqueries, except for a `NOT IN` of several columns with NULLs.
- [Plans that depended on spelling, skew or size](plan-cliffs.md): Pruning by evaluation, derived keys, divided windows and field pruning remove most of the known slow shapes, and the entry lists the rest.
- [Cutting stages from measured sizes](stage-planning.md): The planner only adds stages, from measured sizes, and masking unread columns removes a third of the nightly job's shuffled bytes.
- [Rounds of joins in one stage](join-chains.md): Running 14 rounds of joins in one stage cut the warm nightly job from 35 s to 29 s with 2,000 partitions, and gained nothing with adaptive ones.
- [A budget for planning](planning-budget.md): The leader samples the heap and interrupts an expensive planner, which costs nothing measurable and needs no child process.
- [Planning a scan of a million files](scan-manifests.md): One split with numbered parts and a parallel listing plan a million files in 22 s with a heap of 400 MB.
- [Whatever SQL is accepted takes effect](accepted-sql.md): Tests that take their functions, keywords and options from the product found faults that 366 written results had missed.
- [Trino's dialect](trino-dialect.md): An allow-list with its own type rules gives each expression Trino's value or refuses it, and Trino's engine is the oracle.

## Batch operators

- [Expressions: precompiled kernels against generated code](expressions.md): Kernels stay, because generated loops were 27% faster in isolation but gained only 2% in the night run, which is within its noise.
- [Hash tables for aggregations and joins](hash-tables.md): Keys packed into words need one set of loops for all types, and a separate loop for each load that may miss the cache gained up to 3.5 times.
- [Aggregations of many groups](large-aggregations.md): Hash buckets with small tables cut `baskets` from 12.9 s to 9.5 s, but lose on dense keys and on many string keys.
- [Group boundaries and other costs of multi-stage jobs](group-boundaries.md): Operators pass on the ends of their groups, which cut the CPU time of seven of ten workloads by 7 to 34%.
- [Large broadcast join tables](broadcast-join-tables.md): Building in passes from measured value ranges needs about a third of the memory, and cut the warm nightly job from 17.6 s to 14.4 s.
- [Building shared join tables with several threads](parallel-join-builds.md): Tasks that wait for a shared join table help to build it; the gain was not measured.
- [Optimizer rules and kernels for common query patterns](query-patterns.md): Rules and kernels cut the geometric mean of the 30 queries for which they were written from 278 ms to 207 ms.
- [String queries, and the fixed time of one machine](string-queries.md): Literal `LIKE` patterns in scans and faster UTF-8 validation raise string queries from 0.63 to 0.70 times DuckDB's speed.
- [Joins on inequalities](inequality-joins.md): Sampled ranges as one more key, and a sorted index, give inequality joins the hash join's shuffle, spilling and join types.
- [Join pages and their distribution](join-pages.md): A broadcast of bit-packed pages has 63 MiB instead of 175, and cut a second job on 25 workers from 11 s to 6.4 s.
- [Sorts, top ranks and windows](sorting.md): Moving columns costs more than the radix sort, so windows sort in 64 hash buckets and deduplication sorts only keys that may repeat.
- [Long window frames and large values](long-frames.md): A counting tree over sorted ranks ends the quadratic cost of distinct and percentile frames, and every batch is bounded at 2 MiB.
- [Splitting hot window partitions](split-windows.md): Context rows let ordinary window operators process the ranges of a hot partition, which cut a skewed `LAG` from 5.8 s to 0.84 s.
- [Hot keys after their first split](hot-keys.md): A second split of a hot key was uneven because its rows lay in consecutive maps, so the tasks of a split stage are interleaved.
- [Operator memory](operator-memory.md): A task never waits for memory: it is guaranteed half of its slot's part and borrows the rest.
- [The nightly job in a fifth of its input's memory](low-memory.md): Workers of 230 MB take 2.1 times as long as those of 2 GB, which misses the target of 2, and garbage collection was the largest cause.

## Shuffle

- [Pull against push shuffle](pull-against-push.md): At 130 MB per worker, push took 94.5 s and pull 94.6 s, because the slow shuffles had come from a defect of the fetcher.
- [Packed rows in exchanges, windows and deduplication](packed-rows.md): Packed rows and reused arrays made the warm nightly job 1.22 times as fast, at equal shuffled bytes.
- [Rows that stay packed between operators](row-layouts.md): Passing packed rows between operators gains 1.05 times on a loaded Xeon and nothing in warm jobs on an idle EPYC, which misses the target of 1.15.
- [Counts and sums in one word, and the rest of the packed-row step](packed-sums.md): With a group's count and sums in one word, packed rows save 8 to 14% of the CPU time, short of the 15% required for generated pipelines; the wall time on an idle machine is unchanged.
- [Fewer shuffle bytes: correlated columns and runs](correlated-columns.md): Residuals and runs remove about a third of the large shuffles' bytes, but the disks' peak of 48 bytes per scan misses the target of 45.
- [The cost of a shuffled row](shuffle-speed.md): The kernel cost as much as the codec, so fewer bytes and direct reads of local files came before vector packing.
- [2,000 maps times 2,000 reducers on 8 workers](small-shuffle-blocks.md): Storing ranges of partitions in one block, and small outputs in one file, cut the cold job from 67 s to 46 s.
- [Sub-partitions: splitting large partitions at their sources](sub-partitions.md): Sources split large partitions on demand, so partitions of 25 million rows take 29 s instead of 50 s, about as long as small ones. Owners have replaced it.
- [The ranges of a partition on few workers](range-placement.md): At most four workers share a partition, so by calculation a loss of 10% reads 34% of the partitions again instead of 81%. Owners have replaced it.
- [Prefetching ranges during the scan](range-prefetch.md): Prefetching moved 30% of the next stage into the scan, but the one measured job was not faster. Owners have replaced it.
- [Ordered pull: maps that write sub-partitions](merged-pull.md): Ordered maps finished first on 120 workers, but needed more core time and disk for the large shuffles, and were removed.
- [Pushing large shuffles to owners](push-shuffle.md): Owners are the only design for large shuffles; stored input on 12 workers is 1.17 times as fast, and a sort is no faster, because its sample reads the whole input.
- [Deduplication by fingerprints](fingerprints.md): Fingerprints remove a third of the nightly job's bytes, but cost about 8% in two stages without a network, so the choice depends on the network's cost.
- [Lookup joins, and the other bytes after the window](lookup-joins.md): Lookups remove the round trip of the shipments; partial aggregates that span tasks would gain only 2 to 4 s, and were not built.
- [Early uploads](early-uploads.md): A spool and a result in two steps cut the last phase on 32 workers from 107 s to 75 s, and it is now bound by the store.
- [Memory traffic between operators, and why wide rows are shuffled twice](exchange-memory-traffic.md): Buffered scatters and fewer copies save about 5% of the CPU time, and shuffling wide rows once would save at most 9%.
- [The serial stages of a large job](serial-stages.md): The number of shuffles in sequence matters more than their bytes, so the planner removes and overlaps stages.
- [The size of output files](output-files.md): A later stage writes small outputs, so the invoice lines of a job with 2,000 partitions have 16 files instead of 2,000.
- [The cost per pair of workers: proxies against confinement](two-level-exchange.md): Proxies and confinement together cut the stages after the scan from 38 s to 15 s on 240 workers.

## Scheduling and recovery

- [Batch scheduler: soft state, lineage and queues](scheduler.md): One lineage pass derives all of the scheduler's state, which handles 161,000 task events per CPU-second at 10,000 simulated workers.
- [Stage latency: what a batch job waits for](stage-latency.md): The gaps between stages cost only 1 s per job; the gains came from prefetching, placement and a commit of 4 s instead of 9 s.
- [Reading ahead across scan tasks](scan-read-ahead.md): Starting the next scan task suspended makes small tasks a quarter faster, and gains nothing for large ones.
- [Fixed costs per task](short-tasks.md): Chained tasks and shared reads cut a nearly empty stage of 2,000 tasks from 0.3 s or more to under 0.2 s on warm workers.
- [Sharing a worker's slots and memory](sharing-a-worker.md): Tasks are suspended and spill on request at batch boundaries, at no measurable cost to the nightly job.
- [Lineage checkpoints: what to copy, when and where](lineage-checkpoints.md): Checkpoints copy whole cuts to durable storage, because replicas won at most 0.8 s for one lost worker and lost 38 s for a loss of 10%.
- [Recovery latency: what each fault of the night run costs](recovery-latency.md): Earlier suspicion, cached broadcasts and prefetched reruns helped to halve the stall after a loss of 10%, and earlier checkpoints did not pay.
- [Broken paths between live workers](broken-paths.md): The leader excludes the few workers that cover all blocked pairs, which cut a simulated job from 74.8 s to 49.2 s.
- [Workers that are reclaimed, with and without notice](preemptible-workers.md): If half of the workers are replaced during a simulated job, it takes at most 1.09 times as long with notice and 1.38 times with crashes.
- [Slow workers](gray-failures.md): Late work selects candidates, and a probe beside random peers that discounts the worker's own load decides their exclusion.
- [Scheduling from estimates: holders, stage order and recovery](schedule-estimates.md): Charging a moved task to the holder of its input, and ordering stages by depth, shorten the simulated deep run by 13 s; forced checkpoints and waiting for paused workers do not pay.
- [Resource groups](resource-groups.md): Credits of slot time and a queue per group let a job of weight 1,000 take 1.1 times its usual duration beside 150 light jobs.
- [Disk pressure](disk-pressure.md): A worker that is short of space evicts the outputs that are cheapest to recompute, which the scheduler treats as an ordinary loss.
- [Failures inside a worker](worker-failures.md): Only the holder of a corrupt output deletes it, and checks that are inserted into user code let a worker cancel an endless loop.
- [Replacing operations that stop advancing](stalled-operations.md): Each node samples the threads of the operations that the cluster waits for, so a hung publisher or task costs about 10 s of lag.
- [Jobs that outlast an outage of the storage](storage-outages.md): A stream job with small state keeps committing while it repeats failed uploads, and a batch job waits for up to 6 hours.

## Masters and nodes

- [Raft: Ratis on the cluster's own transport, behind a vote gate](raft.md): Ratis runs on the workers' transport, and a model-checked vote gate makes it safe for a master to return with an old or empty disk.
- [A leader with a slow disk hands over](slow-leader-disk.md): The leader resigns if its disk syncs five times as slowly as a majority's, which cut an `INSERT` from 29 s to 0.28 s.
- [The leader: what it logs, when, and how many messages it sends](leader.md): The leader logs each plan step of a writing job before it runs, admits plans by size, and takes over sooner because followers prefetch the plans.
- [The fixed cost of a job and of a stage](fixed-costs.md): Queries run ahead of the log, which helped to triple their rate to about 450 per second on 4 cores.
- [Batching small queries](query-batching.md): Common log batches and scheduler passes give 3.3 to 3.7 times the query rate of 0.3.0, which misses the target of 5.
- [Leaving a silent worker, path or leader](failover.md): Streams leave a paused worker in about 2.3 s and a broken rack in about 8 s, and a paused leader delays a small job by under 2 s.
- [What the masters store: passwords and files without an owner](stored-secrets-and-garbage.md): Plans and sink options are encrypted with their own key, and a scan deletes the files that no job owns.
- [Rolling upgrades: one version, activated through the log](rolling-upgrades.md): The leader activated a protocol version once all nodes had it; 0.6.0 has removed this design.
- [Release compatibility: migrate stored data, and keep no old program running](release-compatibility.md): An upgrade stops all nodes and restarts batch jobs from their logged plans, but the former SQL rules stay because stopped jobs of 0.1.0 need them.
- [JVM settings of the nodes](jvm-settings.md): Later on-stack replacement and less inlining cut a first job's CPU time by 27%, and the parallel collector ties with G1 in less memory.
- [Platform threads instead of virtual threads](platform-threads.md): Virtual threads can deadlock during class initialization, so blocking tasks run on platform threads, with an HTTP client that can abort.
- [The first job of a cluster](cold-start.md): Workers compile from the AOT cache's profiles at their start, which helped to cut the first job from 12.3 s to 9.7 s.
- [The HTTP server: Netty in place of the JDK's](http-server.md): Netty replaces the JDK's server, where detecting a disconnect meant reading the kernel's socket table, which could exhaust the heap.
- [A status that is right during an incident, and the Helm chart](incident-status.md): The status counts running tasks, and the faults and charts are logged, so the web UI survives a failover.
- [The catalog in the replicated log](catalog.md): A script's submission locks its names and its success applies its DDL, so a name appears together with its rows.
- [Exporting a result as CSV](csv-export.md): The leader encodes CSV pages that the client only copies, which cut an export of 455 MB from 34 s to about 3 s.
- [Trino's client protocol](trino-protocol.md): The encrypted URI carries the statement, so it runs once through retries and failovers without any new replicated state.
- [Named users and grants](users.md): Grants are stored in the schema's catalog entry and checked wherever a name is resolved, and a view has its reader's rights.

## Connectors and commits

- [Publication on workers](publication-on-workers.md): Workers publish commits so that no commit can exhaust the leader's heap, which costs a small Delta job up to 16 ms.
- [Connectors against the contracts of S3, Kafka, PostgreSQL and Delta](service-contracts.md): A comparison with the services' contracts corrected about 20 assumptions, but only a test found the worst, a Kafka marker that looked absent.
- [The scan, the sinks and the commit on an object store](object-store-requests.md): The store bounds the scan, so aligned requests gain little, but a sink task that yields its slot during its upload saves a third of its stage.
- [Hedged storage requests](hedged-requests.md): Repeating late requests within a token budget cut a stream's lag p99 from over 20 s to 2 s when 1% of the requests take 20 s. Hedged writes must be conditional, because MinIO can delete an object whose overwrite is aborted.
- [Managed S3, Kafka and PostgreSQL](managed-services.md): The refusal of an accepted login is an outage, and buckets have variables of their own; no hosted service was tested.
- [The outcome of an abandoned commit](commit-outcomes.md): A partial commit cannot be prevented, so its job ends as `ABANDONED`, and write intents and fences determine each table's state.
- [A stream's commit in three round trips](commit-pipeline.md): The unchanged checks run on predicted results that are verified before `COMMIT`, so a PostgreSQL commit takes 3 round trips instead of 70.
- [Request ids and refusals](request-ids.md): The ids of writing jobs are archived behind a Bloom filter and never expire, and a logged count makes each refusal final.
- [What INSERT OVERWRITE does with partitions that it does not write](overwrite-contract.md): No analysis can tell an erasure from a partial load, so an overwrite fails if it leaves a scanned partition unwritten without `keep`.
- [DELETE, UPDATE and REPLACE WHERE on Delta tables](row-changes.md): A correction is an ordinary query over row ids, and changed 10% of a table about five times as fast as Spark.
- [MERGE as one join](merge.md): `MERGE` is planned as ordinary queries over one join and needs no operator of its own.
- [Patterns, malformed records, load keys and single files](file-loading.md): A second scan reports each malformed record once, and load keys in the master log make a repeated load write nothing.
- [Table formats: write the algorithms once](table-formats.md): The table algorithms are written once over typed snapshots, files and changes, at no measurable cost.
- [Iceberg catalogs and commits](iceberg-catalogs.md): Every commit adds a snapshot and asserts the head of the main branch, which fenced all 40 races; a table's identity is its UUID.
- [Delta: statistics, deletion vectors and the features of other engines](delta-features.md): With deletion vectors and a row limit for small files, a stream's upsert writes 1.8 rows per change instead of about 4,000.
- [ALTER TABLE, RESTORE, OPTIMIZE and VACUUM](table-commands.md): Each command is a sink with the fencing and the marker of any write, and `VACUUM` deletes files only after its commit.
- [Delta: concurrent writers](delta-conflicts.md): A job that rewrites a table is ordered before concurrent blind appends and fails on other changes, which is Delta's WriteSerializable level.
- [Delta: deleting log files without losing the fence](delta-cleanup.md): Deleting log files oldest first, and reading the previous version again after each commit, keeps the fence for one more request.
- [Delta: a million files in bounded memory](delta-large-tables.md): Streaming the log with 21 bytes per recent action lets masters of 512 MB handle a table of a million files.
- [Monitored directories: identifying files by text, and then by inode](monitored-file-identity.md): No rule can tell a moved file from a repeated one, so a file is identified by its inode, and repeated text stops the job until the user decides.
- [Kafka source: fetching without KafkaConsumer](kafka-source.md): An own fetch loop on Kafka's network client cut an event from about 550 to 350 CPU nanoseconds.
- [One version of a bounded topic](bounded-topics.md): End offsets do not determine a compacted topic's rows, so a job copies its records once and resolves upserts in the copy.
- [PostgreSQL reads on workers, and writes that change nothing else](postgresql-connector.md): A worker copies a PostgreSQL input before the submission is logged, and a write that would change values or other tables is refused.
- [PostgreSQL sinks are verified by a checksum](postgresql-checksums.md): Each commit updates a checksum in the marker, which detects a restored table and makes large upserts about 1.4 times as slow.

## Streams

- [Stream checkpoints, lag and recovery](stream-checkpoints.md): A checkpoint is never abandoned and a new leader adopts the running tasks, so a killed worker or leader cost under 2 s of lag with small state.
- [Bounding the rows of a checkpoint](checkpoint-size.md): A checkpoint has about as many rows as its sink takes in 5 s, so commits to a slow sink no longer grow without bound.
- [Catching up into a keyed sink](keyed-catch-up.md): The leader raises the record limit and delays the barrier while a keyed sink's changes merge, so a backlog takes 1.2 times the batch job's time instead of 7.
- [Stream operators](stream-operators.md): One general operator runs the batch operators on the changed keys, so stream and batch jobs share their semantics.
- [Stream operators whose cost follows the change](change-evaluators.md): Evaluators with the same stored rows give Nexmark 5.0 times Flink SQL's events per CPU-second on nested events and 4.7 times on flat ones.
- [Keyed state of stream operators](stream-state.md): One log-structured merge tree in hash order serves as both snapshot and spill, and takes about a tenth of RocksDB's CPU time per key.
- [State whose costs do not grow with its size](stream-large-state.md): Batched reads, restores on demand and tiered merges cut the first checkpoint after a restore of 2.6 GiB of increasing keys from 6 s to 0.4 s.
- [Ordered state](ordered-state.md): A tree per large key makes a checkpoint's cost follow its changes, but a backlog of random values is at best as fast as before.
- [Backfills](backfills.md): Running a stream plan's own stages as batch tasks makes a large fill 3 to 9 times as fast, without a second implementation of an operator.
- [Savepoints, and replays that are proved equal](savepoints.md): A replay from a savepoint is accepted only if its plan and a checksum of its rows are equal, and commit positions are stored beside the publication, not before it.
- [Sinks that the server bounds](sink-throughput.md): Staged Kafka batches and binary `COPY` let one publisher write about 4 million rows per second to Kafka and append 1.5 million to PostgreSQL.
- [Event time: watermarks per partition](event-time.md): Each partition has its own watermark and is idle only after 60 s of being reachable and empty, so outages make no punctual event late.
- [Watermarks follow arrival times](arrival-times.md): An event advances the watermark only once its arrival time has reached it, but a wrong time in the past remains undecidable.
- [Resuming a stream job across versions](resuming-streams.md): An ended job keeps its plan and its joined tables' files, so an unchanged script resumes after the planner has changed.
- [The identity of stream state](state-identity.md): State is identified by a canonical description of what each stored column means, and the worker checks its schema independently.
- [Editing a running stream job](stream-edits.md): An edit converts stored rows when they are read, and one log record replaces the job only after its successor has restored.
- [Delta tables as streams](delta-streams.md): Each checkpoint holds a range of versions, and a sink's changes stay in state until that range is complete.
- [Materialized views](materialized-views.md): A view is a chain of stream jobs, which needs no second implementation of the operators but makes a large fill slow.
- [Upgrades that change a job's meaning](upgrade-changes.md): A table of changes is matched against each stored plan, and an affected job continues only once the user accepts the change by name.
- [A stream job detects changes of the bounded tables that it joins](changing-joined-tables.md): At a barrier, a task compares checksums of the joined table's columns, and fails the job instead of silently dropping events.
- [Changelog sources and record formats](changelog-sources.md): One set of rules orders the changes of batch and stream jobs by their database positions, and an undecidable order fails the job.
- [Temporal joins and refreshed tables](temporal-joins.md): An event waits for the watermark of the versions, and a checkpoint names each copy of a refreshed table before any task uses it.
- [A warm standby against a restart of all tasks](stream-standby.md): A warm spare replaces the standby, which doubled the disk use and raised the lag; neither reliably keeps the gap after a kill under 1.5 s.
- [CPU time and state size per event](stream-cpu.md): Packed state files cut 15 million keys from 433 MiB to 176, but 2.3 to 3.4 times the rate of Flink DataStream misses the target of 4.
- [Three million events per second, and the Kafka sink](stream-rate.md): Ten two-core workers sustain 3 million events per second, with a lag p99 of 0.78 s for the totals and over 2 s with deduplication.
- [Output expressions after the buffer, and reads during a sink's outage](stream-dead-ends.md): Rows are buffered before their output expressions, so those can be corrected, and a read of one table waits at most 5 s for a publication.

## Measurements

- [The baseline, the tuned engine and the peers](baseline.md): The first tuning halved the cold nightly job to 16.5 s, against 31 s at the baseline, 34 s for DuckDB and 128 s for Spark.
- [Every run of the engine comparison at 4a35be17](engine-comparison.md): The cold nightly job took 13.5 s, against 35 s for DuckDB and 156 s for Spark, and equal runs differed by up to 1.8 times.
- [TPC-H and the feature benchmark](breadth.md): Snappy took 47% of TPC-H's CPU time, and six features stayed below twice Spark's speed.
- [TPC-H and TPC-DS against DuckDB](tpc-queries.md): On 32 cores, TPC-H reached 0.69 and TPC-DS 0.80 times DuckDB's speed, and most of the gap is time that more cores do not shorten.
- [Scale: the bottleneck at 20, 60, 600 and 1,000 workers](scale.md): Smaller scan tasks and fixes to direct memory and recovery cut the job on 600 workers from 248 s to 143 s.
- [The night run on 598 workers, beside the first release](night-run-at-scale.md): The job took 93.8 s without faults and 108.2 s with them, which is 1.75 and 1.85 times as fast as 0.1.0.
- [Where the night run's time goes on 600 workers](time-profile.md): The job took 85.3 s, or 2.1 times the limit, because the store bounds the scan and the cores then idle for 43% of the time.
- [600 workers on one machine](packed-cluster.md): Fixed costs per process and per pair of workers dominate; the job took 119 s warm on one machine, but did not finish on 60 one-core machines.
- [300 million scans per worker](real-volume.md): With sub-partitions, partitions of 300 million rows cost no more than small ones, and 12 workers processed 3.6 billion scans in 575 s.
- [The deep run: a night that is both wide and deep](deep-run.md): With 0.5.0, 450 workers processed 112.5 billion scans in 928 s; push, fingerprints and early uploads gain 1.23 times on 32 workers, but on 450 the fingerprints stalled the job.
- [The time budget of the deep run](deep-run-budget.md): Of eight unbuilt changes, the first five would bring the deep run from an estimated 770 s to between 545 and 630 s, against a target of 580 s.
- [Earlier figures](first-release-figures.md): At 0.1.0, the cold nightly job took 16.7 s on 16 cores, which was 7.3 times as fast as Spark and 1.96 times as fast as DuckDB.
- [Figures of releases 0.2.0 and 0.3.0](second-release-figures.md): The nightly job became 1.4 times as fast cold and 1.5 times warm as at 0.1.0, and most targets of that time were missed.
- [Series that the manual does not list](other-series.md): These series differ from the manual's figures, and show no cost of the fixes after 0.4.0 to a fault-free batch job.

## Verification

- [Verifying the night run](verification.md): Digests, totals and a sample that DuckDB recomputes verify outputs that are too large for a full comparison.
- [The history check](history-check.md): A checker of recorded client histories detected all three disabled safeguards, and a second check found several faults that are now fixed.
- [Differential fuzzing of scripts and streams](differential-fuzzing.md): About 7,700 seeds of generated scripts and streams found one failure, an exception in the state store.
- [Checking concurrent writers and publishers from outside](history-check-publishers.md): A ledger table and targeted pauses let the history check detect lost updates and stale publishers.
- [The soak test](soak.md): Results stayed exact in runs of up to an hour with 300 faults, which exposed growth of the job history, the footer cache and the request archive.
- [An independent check of the promises](last-check.md): Six history checks found no violation, but the soak test failed on the masters' growth, and a test of the grants found five faults.
- [Trying the documentation as a new operator](operator-trial.md): A model installed, secured and operated a cluster from the docs, and the obstacles that it met were fixed.
- [Making the test suite quick and repeatable](test-suite.md): Four JVMs run the system tests in 507 s instead of 1,468 s, and two of three failures under load were faults of the system.

## Releases

- [Fixes by release, up to 0.5.0](fixes-by-release.md): This record has every fix, refusal and upgrade step, of which the changelog keeps only what a user must do.
