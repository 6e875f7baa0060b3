# scheduling-2: A rejected S3 key failed a publisher on another worker

- **Found by:** an independent model tester of the scheduler's fixes.
- **Symptom:** A stream job failed during a key renewal.
- **Cause:** Only a node whose key had been accepted reported an outage, and the retry ran on a worker that had sent no request.
- **Fix:** Every registered worker reports an outage. Cost: if only the workers have a wrong key, a batch job fails after 10 minutes, and a stream job waits.
- **Test:** `S3ServerFaultsTest.reportsRejectedFirstRequestOfWorkerAsOutage`.
