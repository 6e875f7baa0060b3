# The lag omits a new partition and an outage's first seconds

**Found by** an independent model tester of the stream runtime.

**Symptom.** An event of 3,596 ms was missing at a `lagMillis` of 108.

**Cause.** A backlog of 0 counted as an age of 0, however old the response and the partition list were.

**Fix.** The age starts at the older of the two. To keep it small, the default discovery interval is 500 ms instead of 5 s, and an idle
fetch waits 200 ms instead of 500 ms. The lag of a monitored directory now includes the time since its last scan.

**Test.** `KafkaTest.boundsAgeOfRecordInUndiscoveredPartition`.
