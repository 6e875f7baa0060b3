# Managed S3, Kafka and PostgreSQL

## Problem

Hosted services have policies and limits that the test servers lack. Proxies that imitate their public documentation showed jobs that failed or were refused. **No hosted service has been tested.**

## Decisions

| Case | Options | Choice and reason |
|---|---|---|
| Two refused SASL exchanges of 74 ended a stream job. | Count fewer failures; retry every refusal; retry the refusals of accepted logins | The last. A wrong password still fails at once. `AcceptedLogins` belongs to the process, not to the task, because a restart's new tasks are the likeliest to meet a limit on the connection rate. |
| How long does a login count as accepted? | Some minutes; until the node restarts | Until the restart, as for S3. Long-lived connections would not renew it, and a stream should wait for a renewed password. A new job with a revoked password therefore reports an outage, whose message has the server's reason. |
| OAuth needed jose4j. | Ship it; use the validator for clients | The validator. A client need not verify its own token. The list of allowed endpoints stays a JVM option, since a script could otherwise make a node send requests anywhere. |
| A bucket's policy requires an encryption header. | Table options; a file of settings; variables with a bucket's suffix | Variables. The cluster's own storage needs them too, and Helm and systemd already pass variables. |
| A listing page of 5 s restarted the listing: 162 requests for 60 pages. | Continue with `start-after`; restart only for MinIO; keep the slow request beside the restart; wait as long as the restart would take | The last, with 61 requests. MinIO omits keys after `start-after`, a proxy hides the server's name, and a restart beside the request still repeats 20 pages. |
| An object ended at 62.9 GB. | Double the part size every 1,000 parts; one larger size after 8,000 | The larger size, for 250 GB. Doubling would need more memory from 6 GB on, and some compatible servers require equal parts. |

## What is left

- `KEELSON_LIBRARY_DIRECTORY` and the OAuth login have no automated test, because the tests' class path has the broker's libraries.
- Directory buckets lack `start-after`, which Delta listings send. Google's S3 interface creates conditionally by a header of its own.
- A broker that refuses `DescribeProducers` makes every busy topic count as transactional.
