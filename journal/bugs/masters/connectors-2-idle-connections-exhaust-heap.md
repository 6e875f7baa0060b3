# Idle connections exhausted the leader's heap

**Found by.** An independent model tester of clients and connectors.

**Symptom.** 61 clients that had each read one page ended a master of 768m.

**Cause.** The JDK keeps a buffer of twice the largest write for each connection.

**Fix.** Responses are written in chunks of 8 KiB, and a client that reads nothing for 30 to 60 s is disconnected.

**Test.** `HttpServerTest.disconnectsClientThatStopsReadingAndReleasesTheResponse`.
