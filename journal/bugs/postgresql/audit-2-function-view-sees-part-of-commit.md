# A query saw half of a commit through a view that calls a function

**Found by** an independent model tester that checked a record of requests against the promises.

**Symptom.** A job wrote a PostgreSQL and a Delta table. Their sums differed in up to 26 of 60 queries that read the first through a view over a SQL function. 272d3c3b has the bug too.

**Cause.** The catalog does not show which tables a function reads. `PostgresSource` assumed all of them for write conflicts, but not for `ReadIsolation`.

**Fix.** Such a view begins a read of every table of its database.

**Cost.** One catalog query. The view is also refused during a stalled or partial publication of several tables of that database that its function does not read.

**Test.** `PostgresCommitTest.scanBeginsAnIsolatedRead`.
