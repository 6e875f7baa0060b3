# A read after a write was accepted under another spelling

Found by an independent model tester of the Kafka and PostgreSQL connectors. A script wrote `charges`, read `public.charges`, and
got the old rows.

**Cause.** `StaleReadCheck` compared the text of the options.

**Fix.** It compares overlap identities, which costs one request per table if the script reads after it writes.

**Test.** The planner's `structure/refusals.txt`, for a parent directory.
