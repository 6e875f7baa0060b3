# Editing a running stream job

**Problem.** A resume accepted only state of the same meaning, so one more aggregate needed a new job and a backfill. A stop followed by a refused resume left no job running.

## Matching state

State already has an [identity by meaning](state-identity.md). An edit applies it to each aggregate call instead of each store: a call is kept if its function, arguments, filter and input lineage are equal. User-given operator ids, as in Flink, were rejected, because a wrong id silently attaches a total to another expression.

| Converting stored rows | Cost |
|---|---|
| Rewrite all state at the restore | The commit gap grows with the state. |
| **Convert a row when it is read** | The checkpoint keeps the earlier layouts. Only buffers, whose keys contain the row, are rewritten at once. |

A new aggregate cannot start empty over rows that are later retracted: it would subtract a value that it never added. Such edits are refused. The first check missed four of these cases, which a second reader found; `NewStateCheck` has the rules.

## The handover

| Option | Problem |
|---|---|
| Stop, then resume | A successor that cannot start leaves nothing running. |
| Run both until the successor has caught up | Twice the slots, and two owners of a sink. |
| **Suspend, try, then log once** | Commits pause while the successor restores. |

`JobHandover` suspends the job at a published checkpoint, and runs the successor without logging it. One log record then ends the job and submits the successor. Nothing before that record is replicated, so a new leader needs no recovery logic: it finds either job. The price is that a column added to a sink during a failed attempt stays.
