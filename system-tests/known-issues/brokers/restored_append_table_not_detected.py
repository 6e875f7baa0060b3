"""An appending stream job continues after TRUNCATE and a reload of an earlier dump, so committed rows stay lost without an error.

TRIGGERS is a comma-separated list of:
  retention   old rows are deleted between the dump and the restore
  large       the table exceeds a quarter of shared_buffers (32 MB by default); no other client changes or scans it
  vacuum      one row is deleted and VACUUM runs before the dump, so a later row reuses its line pointer
  partitions  the first hash partition has fewer than 32 rows in the dump
The control restores a small, unpartitioned table that no other client has changed.
"""

import os

from append_stream import AppendStream
from cluster_support import Cluster, HarnessError, PostgresServer, describe_job, run_scenario

TRIGGERS = os.environ.get("TRIGGERS", "retention,large,vacuum,partitions").split(",")


def count_silently_lost_rows(environment, cluster, postgres, trigger):
    table_name, initial_row_count = f"charges_{trigger}", 300_000 if trigger == "large" else 0
    postgres.run_sql(f"CREATE TABLE {table_name} (id bigint PRIMARY KEY, note text DEFAULT repeat('x', 100))"
                     + (" PARTITION BY HASH (id)" if trigger == "partitions" else ""))
    for index in range(16 if trigger == "partitions" else 0):
        postgres.run_sql(f"CREATE TABLE {table_name}_{index} PARTITION OF {table_name} FOR VALUES WITH (MODULUS 16, REMAINDER {index})")
    stream = AppendStream(environment, cluster, postgres, table_name)
    stream.append_rows(initial_row_count + 100)
    stream.append_rows(100)
    if trigger == "vacuum":
        postgres.run_sql(f"DELETE FROM {table_name} WHERE id = 5")
        postgres.run_sql(f"VACUUM (INDEX_CLEANUP ON) {table_name}")
    dump, first_lost_id = stream.dump_rows(), stream.next_id
    if trigger == "retention":
        postgres.run_sql(f"DELETE FROM {table_name} WHERE id <= 60")
    for _ in range(40 if trigger == "large" else 5):
        stream.append_rows({"large": 5000, "vacuum": 50}.get(trigger, 10))
    lost_row_count = stream.next_id - first_lost_id
    stream.restore_rows(dump)
    has_continued = stream.try_append_rows(10) and stream.try_append_rows(10)
    description = describe_job(stream.get_job())
    print(trigger, description[:200], flush=True)
    if not has_continued and "restored to an earlier state" not in description:
        raise HarnessError(description)
    return lost_row_count if has_continued else 0


def check_behavior(environment, is_control):
    cluster, postgres = Cluster(environment, slot_count=12), PostgresServer(environment)
    cluster.wait_for_nodes()
    lost_counts = {trigger: count_silently_lost_rows(environment, cluster, postgres, trigger) for trigger in (["control"] if is_control else TRIGGERS)}
    return not any(lost_counts.values()), "SINK_CONFLICT after each restore", f"rows lost by a RUNNING job, by trigger: {lost_counts}"


run_scenario(check_behavior)
