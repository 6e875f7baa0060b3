# operator-13: a master with another encryption.key fails the running jobs

**Found by** an independent model tester of the operator's procedures.

**Symptom.** The jobs ended with `CORRUPT_DATA`. After a storage outage, the master also kept running.

**Cause.** The key check raced with the election, and was not repeated after an outage.

**Fix.** Before it leads, a master decrypts what the log holds of each unfinished job, which needs no storage. Plans in the storage are behind the guard that checks the digest. The check repeats until it has an answer. A master whose key matches the stored digest leads in any case; otherwise one job that a wrong key had encrypted would stop every master.

**Test.** `MasterNodeTest.masterWithAnotherKeyFailsNoJobEvenWithoutTheKeyDigest`.
