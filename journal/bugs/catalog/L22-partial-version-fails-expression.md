# L22: an expression fails on a part of a Delta version

**Found by** a model's review of the project's record.

**Symptom.** A job that follows a table of 30 million rows failed with `DIVISION_BY_ZERO` in `SUM(cents) / SUM(parcels)`, although each group of the whole version has a parcel.

**Cause.** An aggregate emits its changes at every barrier, also inside a version. `HoldOperator` keeps them from the sink, but it follows the expressions.

**Fix.** `InputHolds` puts a `HoldOperator` before each projection or join that can fail on the results of a stateful operator, or on the pairs of a join. No state description has holds, so earlier jobs
need no migration, and get them at their next resume. A hold's id has the digest of its rows; a resume inside a version whose plan lacks that id keeps the former plan, or is refused. They need protocol version 7, because an earlier leader's resume would drop the held rows.
The cost is a buffer of those changes between two barriers, and their storage inside a version; it was not measured.

A `SUM` that overflows only on a part of a version fails inside its operator, and a hold before it would store every input row of each snapshot. The operator therefore holds its input only after an overflow:
at a partial barrier, it moves the changes that still overflow to a `held-changes` store, which gets all its further input and disappears with the version's last barrier. An edit that converts such an operator's state is refused.
In one run on a loaded machine, the overflow of all 200,000 groups in a version of 96 million rows needed over 2 GB of state, and slowed the job to about a million rows per second.

**Test.** `PartialVersionTest` and `ResumedRangesTest`.

In single runs on a loaded machine, a view that divides after a large join filled 1.7 to 2.2 times as slowly as on e39a200f.
