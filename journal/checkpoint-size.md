# Bounding the rows of a checkpoint

## Problem

With 300,000 upserts per second into a sink that accepts 70,000, commits grew from 1 s to 110 s. Each checkpoint held all
events that arrived during the previous commit. Throttling slept in proportion to the time that a source had worked, which
does not slow a source that is mostly idle.

## Options

The options were compared by calculation; only the last was built.

| Option | Failure |
|---|---|
| Pause the sources while the sinks are behind | In the one period that they run, they read the whole backlog |
| Scale a record limit by the commit time | An aggregation into a sink with a fixed cost of several seconds collapses to the floor |
| A fixed row limit | Too high for PostgreSQL or too low for 3 million rows per second into Delta |
| A budget of sink rows from the measured rate, converted to records by the last checkpoint's ratio | A closing window or a join's fan-out can exceed it |

The budget is 5 s of the sink's rate, and at least 250,000 rows. In `RecordLimitPolicyTest`'s model a sink of 70,000 rows per second
settles at 350,000 rows. The limit is stored in the checkpoint, so a new leader does not start again from the floor.

## Worker restarts during a sink outage

No checkpoint can start while two are unpublished, so five unrelated worker restarts looked like five crashes without progress.
Not counting them would let a record that crashes workers do so for the whole outage. An execution that starts in that state
therefore has a record limit of 0, and only then are its crashes ignored.
