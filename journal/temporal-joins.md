# Temporal joins and refreshed tables

## Problem

A new tariff must apply to exactly the events of its period, whichever input is ahead, and the state must not grow with the job's age. All options but the chosen ones were rejected by reasoning.
[Changelog sources](changelog-sources.md#measurements) has the only measurement.

## Temporal joins

| Question | Choice | Rejected |
|---|---|---|
| What an event waits for | The watermark of the versions | The job's watermark, which adds the events' own delay |
| How events wait | Many rows of one key group and similar times share a stored entry, so a row costs no lookup | An entry and a timer per event |
| A tariff topic without changes | It is idle after 60 s. A version that then comes too late is rejected, so a wrong price is never silent. | Waiting forever, which stops billing on every day without a new tariff |
| Which versions are late | Those at or before the latest joined event that change the row of their time | All before the watermark, which would reject most rows of a snapshot |
| The batch plan | A hash join with each version's period. Its cost grows with the versions per key. | A new sort-merge operator |

In a profile of a backlog, in which every event waits, reading back and joining the waiting events took 28% of the samples, storing them 7%, and reading Kafka 27%.

## Refreshed tables

| Question | Choice | Rejected |
|---|---|---|
| Who reads a new version | One task, into a copy that a checkpoint names before any task uses it | Each task, which gives one checkpoint several prices and records none |
| When | During a barrier, so an unreachable table stops the job and bounds the age of its rows | In the background |
| An event without a match | It is joined again at its barrier, with the current rows | Dropping it loses a new depot's first events. Failing or restarting the job makes no progress while the table changes all the time. |

The second attempt costs an anti join on every row, and a version check per task and barrier that has such rows.
