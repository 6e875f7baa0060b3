# L39: a call fails for an invalid argument although another argument is NULL

**Found by** the comparison of all functions with their reference engines.

**Symptom.** `REGEXP_EXTRACT(note, '(', 1)` is refused even if `note` is NULL in all rows. Spark returns NULL.

**Cause.** The planner binds each kernel to its constant arguments, which validates them. An implicit cast of an argument is a separate call, and fails by itself. An invalid pattern, day or time zone from a column gives NULL beside a NULL.

**Fix.** None. An attempt in `ExpressionCompiler` deferred the error of a constant to the first row without a NULL. It was reverted, because a job with an invalid pattern was then admitted instead of refused, and the resume of an earlier release's job no longer detected a pattern that is now an error: two cases of `PlannedResumeTest` failed.

**Test.** `system-tests/known-issues/sql/null_argument_does_not_hide_error.py`.
