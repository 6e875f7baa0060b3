# `job resolve` did not fence a table that the job creates

Found by an independent model tester of commits and connectors. A paused publisher created a Delta table 18 s after its job had failed.

**Cause.** A table that does not exist cannot store a fencing token.

**Fix.** The sweep also stores its token in `STORAGE/resolved-jobs-v1/`, and a publisher reads that just before each first commit. One that is paused
between that read and its write is not stopped (K2). Only an empty first version would stop it, but that would be visible output, and would refuse a rerun of `CREATE TABLE AS`.

**Test.** `PublisherTest.publisherThatPrecedesAResolutionCreatesNoTable`.
