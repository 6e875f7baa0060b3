# followup-7: an edit of only an output is refused as a changed condition

**Found by** an independent model tester of the fixes to streams.

**Symptom.** A resume that changes `cents` to `cents + fee` is refused if the joined table passes through a window or a `LIMIT`. 272d3c3b accepts it.

**Cause.** `StateDescriber.listJoinConditions` describes the whole bounded side, which includes the columns that only pass through a window or a sort.

**Fix.** None yet. The comparison stays, because without it an edited `LIMIT` silently leaves stale rows (state-4). `stream.resume.allow-stale-rows` permits the resume.

**Test.** The expected failure `followup-7`.
