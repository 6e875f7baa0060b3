"""Aggregates over the latest row of each parcel must spill on a small worker. Each row has about 120 bytes.

WORKER_MEMORY, SLOT_COUNT (per worker, of two) and SINK_COUNT set the sizes. With --control, each worker has 3g.
"""

import os

from batch_cluster import Cluster, run_script
from stream_jobs import (declare_delta_table, declare_source, describe_stream, has_processed, wait_for_events,
                         write_event_file)

PARCEL_COUNT, FILE_COUNT, ROWS_PER_FILE = 800_000, 6, 400_000
SLOT_COUNT = int(os.environ.get("SLOT_COUNT", 2))
SINK_COUNT = int(os.environ.get("SINK_COUNT", 2))


def check_updated_rows(directory, is_control):
    worker_memory = "3g" if is_control else os.environ.get("WORKER_MEMORY", "512m")
    with Cluster(directory, 2, master_count=1, slot_count=SLOT_COUNT, worker_memory=worker_memory) as cluster:
        for first_id in range(0, FILE_COUNT * ROWS_PER_FILE, ROWS_PER_FILE):
            write_event_file(cluster, "scans", f"""SELECT i id, i % {PARCEL_COUNT} parcel, (hash(i) % 1000)::BIGINT weight,
                repeat(md5(i::VARCHAR), 3) address FROM range({first_id}, {first_id + ROWS_PER_FILE}) r(i)""")
        script = declare_source("scans", "id BIGINT, parcel BIGINT, weight BIGINT, address VARCHAR")
        script += "CREATE VIEW latest AS SELECT * FROM scans QUALIFY ROW_NUMBER() OVER (PARTITION BY parcel ORDER BY id DESC) = 1;"
        for index in range(SINK_COUNT):
            script += declare_delta_table(f"totals{index}", "depot BIGINT, weight BIGINT, address VARCHAR, PRIMARY KEY (depot) NOT ENFORCED")
            script += f"INSERT INTO totals{index} SELECT parcel % {1000 + index}, MAX(weight), MIN(address) FROM latest GROUP BY 1;"
        event_count = FILE_COUNT * ROWS_PER_FILE
        status = wait_for_events(cluster, cluster.submit_job(script), event_count, 400)
        return has_processed(status, event_count), f"RUNNING, eventCount={event_count}", describe_stream(cluster, status)


if __name__ == "__main__":
    run_script(check_updated_rows)
