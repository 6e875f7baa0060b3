# L33: the archive of request ids grew by a file per writing job

**Found by** calculation, and then by the soak test.

**Symptom.** The storage's file count rose for as long as jobs ran: 111, 200, 375 and 503 in the quarters of an hour.

**Cause.** The id of each writing job that left the history became one object, which P5 forbids deleting.

**Fix.** Once protocol version 7 is active, `RequestPackStore` writes immutable sorted packs, and merges eight of a level into one of the next.
A lookup that passes the Bloom filter costs two more requests per level and one per pack, or three until the pack's index is cached. Each id is rewritten once per level.

The Bloom filter matched 40% of new ids after three million jobs. With version 7, `ArchivedIdFilter` starts a filter of twice the size whenever a quarter of the last one's bits are set.
That adds 2 MiB to each master's heap and snapshot after 480,000 ids, and 14 MiB after 3.4 million.

| Rejected design | Reason |
|---|---|
| A fixed number of objects that are rewritten | A paused leader's late write drops ids. |
| The list of packs in the log | A log that is recovered from a lagging master names deleted packs. |
| All packs in one directory | A listing is not atomic, and can omit both a merge's input and its output. |
| Packing the load keys too | A cluster of e39a200f that imports the catalog would not see the keys, and would commit a load again. |

**Remaining.** A keyed load still leaves one object. The objects of earlier releases stay, as do the false positives of a filter that they have filled.
The fourth filter is the last, so that the masters' memory is bounded. By calculation it matches 36% of new ids after 26 million jobs.

**Test.** `GarbageCollectorTest.archivesTheRequestIdsOfManyJobsInFewFiles` fails without the packs. `RequestPackModelTest` fails for all 20 seeds if a merge deletes first, and if a lookup
searches the levels in descending order. `RequestStoreTest.filterMatchesFewNewIdsAfterThreeMillionArchivedOnes` fails without the growth. `RequestArchiveTest` covers the former format, corruption and MinIO.
Three masters on MinIO kept all 254 ids through an upgrade from e39a200f, a downgrade, another upgrade, and six pauses or kills of the leader.
