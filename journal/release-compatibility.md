# Release compatibility: migrate stored data, and keep no old program running

## Problem

Release 0.5.0 could share a cluster with 0.4.0, and return to it. That took 14 protocol gates, a delayed activation, markers that made old nodes fail on purpose, and
former decoders for Avro, Protobuf and Debezium. It still left four known issues, one of them a wrong result. It also froze the batch stages, the shuffle files and
the lineage checkpoints, which the next work on speed has to change. The gates had a hidden cost too: the simulator's log activated no version, so it tested
the formats of version 6 (plain checkpoints, no request packs), which no new cluster wrote.

## Decision

Each release has one protocol version, and nodes with different versions refuse each other. The first leader of a release logs its version before any job's record.
A master of 0.4.0 or 0.5.0 stops at that record, and earlier ones already stop at the log's format version. The catalog export has a new format version for the same reason.
The marker `format-version` in the storage is unchanged, because clusters of several releases can share one storage.

The change removes 1,062 lines of product code and adds 311.

| Option for an unfinished batch job | Verdict |
|---|---|
| Continue its logged steps | Rejected. It freezes `Stage`, the scheduler's decisions and the files of lineage checkpoints. |
| Plan it again from its script | Impossible, although it was the first plan: no release stores the script. It would also pin other files and another `CURRENT_TIMESTAMP`, and repeat the script's DDL. |
| Fail it | Rejected. A client that waits for the job would have to submit it again. |
| Plan its stages again from its logged `JobPlan` | Chosen. That has the logical plan, the pinned splits, the submission time and the random seed, and the submission keeps the load key. |

The record that activates a version clears the steps and the decisions of all live batch jobs. That is one transition of the replicated state, so no crash leaves a job half
restarted, and the leader waits for it before it reads any job. Stage ids start again at 0. That is safe because a worker empties its directory when it starts, and
the names of staged files and lineage checkpoints contain the leader's epoch. The job's usual sweep deletes the first run's files.

The price is that the first `PlannerState` of a batch job is a stored format. It uses the operators of stream plans, which must stay readable anyway.
The restarted job keeps the kernels of its release (15 lines). That release has folded its constants, so `f(column) = f('text')` would otherwise have the result of neither release.

## What could not be deleted: planning by the former SQL rules

The plan was to delete `SqlVersions` and its 50 branches in 30 files, about 700 lines, provided that a stopped job of 0.1.0 still resumed. That release
discarded the plan of a stopped job, and its state files record no types. Only planning the script again recovers the layout of the state.

The experiment gave the deletion its best case. All binder and translator branches took the current rule, while operator ids kept their former digests and sessions their former layout.
`UpgradeTest` then ran on the fixture of 0.1.0.

| Rules that recover the lost plan | Result for the fixture's five stopped jobs |
|---|---|
| Former rules | All resume, and every sink equals a batch run. |
| Current rules | All resume without an error. The table `stored_arguments` then **differs from the batch run**, and the test ends there. |
| Current rules, and only state whose operator ids match | Four of the five need `unverified-plan`, which means that their ids do not match, so they would be refused. |

That table's query has `SUM(id + 1) FILTER (WHERE fee > 2)` beside a percentile, whose rows the job stores. The likely cause is that the current rules mask such an argument with its filter,
which changes the stored columns. A `CAST` is no remedy: state is matched by position only for an unchanged script, and the difference is not one of types.
Other branches change the order of aggregate calls inside a `CASE`, the scale of a decimal quotient, and the state that guards a subquery.

Deleting only the branches that change values, and not layouts, was rejected without a run. A job that retracts such a value would subtract another value than it added.
A detector that refuses the affected scripts needs the same branches, and would lose state that opens today.

So the former rules stay, frozen. They are a conversion of stored data, not support for an old program.

## Tests

The fixture of 0.5.0 has the jobs of the earlier fixtures, and the formats of version 7: encrypted checkpoints, paged versions, input holds, a pending row and a request pack.
It also has a keyed load whose tasks have all run and whose commit is not decided. A file was added to its input after the submission.
`ProtocolSevenUpgradeTest` checks that the load ignores that file, keeps its time and its key, and that the first run's staged files are deleted.
The fixture lacks JWT records, a failed submission of a view, and lineage checkpoints.

One manual run used the real 0.5.0 with three masters and two workers. A new worker and a new master were refused with the upgrade step in the message. A job of three aggregations
over 60M rows was stopped at 62%, with four files of lineage checkpoints. After the upgrade it succeeded under its id, with the totals of an uninterrupted run.
All three masters of 0.5.0 then refused the log, and the new release still opened it.

`RollingRestartTest` keeps its load, its faults and its checks of results. It no longer changes the version between the restarts; `TransportTest` and
`ProtocolActivationTest` check the refusals.

## What is left

1. The former SQL rules can go once a release may require that stopped jobs of 0.1.0 are first resumed under 0.6.0, which stores their plans. Jobs that run an `earlier-plan` would then accept no edit.
   Calls must keep their `sql_version` mark even then: the optimizer tells the script's calls from its own by it, and the ids of input holds cover it.
2. The Helm procedure in `docs/kubernetes.md` has not been run. A plain `helm upgrade` to another release stalls at the first replaced master, and the chart could refuse it.
3. `UpgradeTest` starts five clusters in sequence on two fixed ports, and took 12 minutes on a busy machine. One network namespace per release would let them run in parallel.
4. Error messages and `Release` still name releases by their commits.
