# selections-1: a keyed load fails after its upload if a join on a partition column has no match

**Found by** an independent model tester of recent fixes.

**Symptom.** A load joined one day with a partitioned reference table, or merged it on the id and the day. It failed on the first night without a match, although all files had arrived. Release e39a200f runs it.

**Cause.** Since the fix of inputs-1, `RuntimeSelection` took each join on a partition column as a selection of uploads.

**Fix.** It checks only a scalar subquery, or a list of files. A list has no condition on the scan's data columns, has no output other than its keys, and applies to files that no other condition has selected. The other joins return to inputs-1.

**Open.** A join with a list of holidays on another day has the plan and the data of a join with a control table before the upload. The same holds for an anti join with a calendar, and one with the loaded file names. Such a load fails, because the other choice is a silent loss.

**Test.** `FileLoadTest.runsKeyedLoadWhoseJoinOfRowsHasNoMatch`. The remainder: `failsKeyedLoadWhoseListOfPartitionsRightlySelectsNoFile`.
