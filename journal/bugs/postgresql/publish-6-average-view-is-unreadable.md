# publish-6: a PostgreSQL view with an average cannot be read

**Found by** an independent model tester of the commit fixes.

**Symptom.** `SELECT *` failed on `avg` of 1, 0 and 0, and on a large `numeric(78, 0)`.

**Cause.** The fix of services-19 inferred DECIMAL(38, 18) for both, but PostgreSQL gives such a quotient 20 fractional digits.

**Fix.** The inferred scale is 20, or a smaller declared one. A value that is too large, NaN or infinite gives the same error as one that would be rounded. Inferring the scale from
the rows was rejected, because the type would change between runs. Declaring such an average DOUBLE stays an error (services-11).

**Test.** `PostgresReadTest.failsIfADeclaredTypeWouldChangeAValue` and `infersNumericTypesForDomainsAndUnconstrainedNumerics`.
