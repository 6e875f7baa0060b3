# An intermediate join row failed the job

**Found by.** An independent model tester of stream state.

**Symptom.** `100 * depots.n / total.n` failed with a division by zero that no prefix of the input has.

**Cause.** A join applies one input at a time, so new rows met the other input's old row, and the projection saw that pair before its
deletion.

**Fix.** After a data error, `ChangeProjection` holds its input until the barrier and evaluates only the net changes. A join of changing
rows whose own condition can fail always gets net changes, deletions first (`NetChangeJoin`), which moves its work to the barrier. Both
apply to stored plans. An aggregate or a window function is also evaluated after every 16,384 changes, and could overflow on those intermediate rows. It now
computes its result before it emits or stores anything. After a data error it holds its input on disk (`DeferredChanges`), and applies all changes of a key together at the barrier.

**Test.** `StreamCorrectionTest.intermediateJoinRowFailsNoExpression`, `sumOverflowsOnlyOnRowsThatExistAtBarrier` and `failsOnRowThatExistsAtBarrier`.
