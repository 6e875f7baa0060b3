# Connectors against the contracts of S3, Kafka, PostgreSQL and Delta

The code was read for its assumptions about limits, retries, errors, and paged or empty replies. The sources opened were the AWS SDK's
retry guide and API comments, Kafka's `FetchCollector` and `ListConsumerGroupOffsetsHandler`, and Delta's `PROTOCOL.md`. The PostgreSQL
assumptions were tried on a server. Tests use MinIO, Kafka and PostgreSQL; "fake" is a local HTTP server, for replies that MinIO never gives.

| Assumption | Fact | Change | Test |
|---|---|---|---|
| `requireStable` makes the admin client wait for a transaction | It logs `UNSTABLE_OFFSET_COMMIT` and omits the partition, also for a moment after `commitTransaction` returns. That read as "no marker, epoch 0", which could repeat a first commit or admit a second stream job | Name the partition, and retry while it is omitted | `KafkaTest` |
| A recreated topic is noticed | Only within one reader. After a restore, the old offsets were applied to the new topic | Positions and splits have the topic id | `KafkaTest` |
| A fetch error is retried if its exception is retriable | The consumer throws `CORRUPT_MESSAGE`, on which the loop spun, and retries `UNKNOWN_SERVER_ERROR` | The same choices | None |
| A record that fits `max.request.size` is accepted | The topic has its own limit, and a compacted one needs keys. Both refusals came after the decision | Checked at submission | `KafkaTest` |
| A refused transaction timeout is an outage | It is permanent | `INVALID_OPTION` | `KafkaTest` |
| An offset stays | It expires, by default after 7 days | See below | `KafkaTest`, with a deleted group |
| A ranged GET returns that range of that version | HTTP lets a server ignore `Range` and `If-Match` | Check `Content-Range` and `ETag` | Fake |
| 409 on a conditional PUT is left to the caller | S3 asks for a retry | Retried | Fake |
| A request has six attempts | The SDK's circuit breaker ends retries after many failures | Off | None |
| 400 and 404 are permanent | `NoSuchUpload` follows a lost reply, and `ExpiredToken` is a 400 | Classified by name | Fake |
| Deleting a directory frees its storage | The parts of a dead writer are in no object listing | Uploads are aborted | Fake |
| Keys are deleted one at a time | `DeleteObjects` takes 1,000, and reports failures with status 200 | Batches, with their errors | MinIO, fake |
| A listing can hold any key | XML cannot hold control characters | URL encoding | MinIO |
| A statement takes under 60 s | `DELETE` of a large table does not, on any retry | One hour for the statements that grow with the table | `PostgresSinkTest` |
| An unknown SQLSTATE is an outage | Class 54, 55000 and trigger errors are permanent | Classified | `PostgresSinkTest` |
| The session's zone does not matter | pgJDBC sets the JVM's, so a TIMESTAMP in a `timestamptz` column depended on the leader | UTC | `PostgresSinkTest` |
| `_last_checkpoint` is valid and current | It is a hint | List from it, and ignore an invalid one | `DeltaMaintenanceTest` |
| A path identifies a file action | The deletion vector is part of the key, in any order within a commit | Compare both | `DeletionVectorTest` |
| A V2 table's protocol is readable | After a cleanup it is only in the V2 checkpoint, so the error was a missing version 0 | Refused by name | `DeltaTest` |

Reading missed the first row, the worst. A new test made two commits in quick succession on a loaded host, and the second found no marker.

## An expired Kafka marker

A header on the records expires with the topic's own retention. A copy in storage at every commit costs a write per checkpoint, and after
a crash it can be one commit behind. So the copy is made when an ended job is swept, at which time every decided commit is published. Only a
submission reads it, and the next commit deletes it. Its name has the topic id, so a recreated topic is not resumed.

## Reading PostgreSQL

A task that runs again must read the same rows. An exported snapshot dies with the leader's connection, and a fingerprint per page range
would fail every job on a table that is in use. The leader streams `COPY` into the job's directory without parsing it, and tasks read that
file as CSV. The cost is a serial copy at submission, hence the 1 GiB limit.
