# Rolling upgrades: one version, activated through the log

Release 0.6.0 has removed this design; see [Release compatibility](release-compatibility.md).

## Problem

Nodes demanded equal protocol versions, so every release so far stopped the cluster, and with it the billing stream.

## Decision

A release has a range of versions, and two nodes connect if their ranges overlap. One number covers messages, plans and stored formats. The leader logs the next version once
every master and every connected worker has had it for 10 minutes. It closes the connections of older workers before that append, since a worker ignores a plan field that it does not know.

| Option | Verdict |
|---|---|
| A version per connection only | Not enough. A follower must apply every record, and any worker may restore a state file that another has written. |
| An operator's command activates the version | Rejected. A cluster on which nobody runs it never gets the new release's fixes. |
| Activate as soon as the last node has it | Rejected. It leaves no time to go back, and refuses a worker that was only paused. |
| Wait for every worker that the leader knows | Rejected. A reclaimed machine never returns. |

## What is tested

No feature is gated yet, because this is the first release with a range. `RollingRestartTest` therefore restarts each node with a build that differs only in its range, beside a batch
and a stream job. It checks that the version switches on after the last node, and that an earlier worker and master are then refused. The first real pair of releases must repeat this under the night run.
