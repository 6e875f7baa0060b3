# selections-1: a keyed load fails after its upload if a join on a partition column has no match

**Found by** an independent model tester of recent fixes.

**Symptom.** A load joined one day with a partitioned reference table, or merged it on the id and the day. It failed on the first night without a match, although all files had arrived. Release e39a200f runs it.

**Cause.** Since the fix of inputs-1, `RuntimeSelection` took each join on a partition column as a selection of uploads.

**Fix.** It checks only a scalar subquery, and a semi join on equalities with partition and metadata columns that no other condition has restricted. The other joins return to inputs-1.

A first attempt kept each join whose other input has no output except its keys. But a join with holidays on another day has the plan and the data of a join with a control table before the upload. The same holds for an anti join with a calendar, and one with the loaded file names.

**Open.** `day IN (SELECT day FROM holidays)` still fails on another day, because `IN` is the usual way to name uploads.

**Test.** `FileLoadTest.runsKeyedLoadWhoseJoinOfRowsHasNoMatch`. The remainder: `failsKeyedLoadWhoseListOfPartitionsRightlySelectsNoFile`.
