"""A deduplication into a table without a key must append its final rows, also if each has a large payload.

PAYLOAD_BYTES and WORKER_MEMORY set the sizes. With --control, the sink has a primary key, so no final rows are buffered.
"""

import os

from batch_cluster import Cluster, run_script, wait_until
from stream_jobs import (declare_delta_table, declare_source, describe_stream, has_processed, resume_job, run_query,
                         wait_for_events, write_event_file)

PAYLOAD_BYTES = int(os.environ.get("PAYLOAD_BYTES", 32 << 10))
FILE_COUNT, ROWS_PER_FILE = 16, 500
ROW_COUNT = FILE_COUNT * ROWS_PER_FILE


def check_final_rows(directory, is_control):
    with Cluster(directory, 2, master_count=1, slot_count=1, worker_memory=os.environ.get("WORKER_MEMORY", "1g")) as cluster:
        (directory / "documents").mkdir()
        key = ", PRIMARY KEY (id) NOT ENFORCED" if is_control else ""
        script = (declare_source("documents", "id BIGINT, payload VARCHAR, t TIMESTAMP(3), "
                                              "WATERMARK FOR t AS t - INTERVAL '1' HOUR")
                  + declare_delta_table("first_documents", f"id BIGINT, payload VARCHAR, t TIMESTAMP(3){key}")
                  + "INSERT INTO first_documents SELECT * FROM documents "
                    "QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY t) = 1")
        job_id = cluster.submit_job(script)
        for first_id in range(0, ROW_COUNT, ROWS_PER_FILE):
            write_event_file(cluster, "documents", f"""SELECT i id, repeat(md5(i::VARCHAR), {PAYLOAD_BYTES // 32}) payload,
                TIMESTAMP '2024-01-01' + to_milliseconds(100 * i) t FROM range({first_id}, {first_id + ROWS_PER_FILE}) r(i)""")
            wait_for_events(cluster, job_id, first_id + ROWS_PER_FILE, checkpoint_count=0)
        write_event_file(cluster, "documents", "SELECT i id, '' payload, TIMESTAMP '2024-01-01 02:00:00' t FROM range(3) r(i)")
        status = wait_for_events(cluster, job_id, ROW_COUNT + 3, checkpoint_count=12)
        expected = f"RUNNING, with {ROW_COUNT} rows in the sink"
        if status["state"] == "FAILED":
            observed = describe_stream(cluster, status)
            resumed_status = cluster.wait_for_job(resume_job(cluster, job_id, script), 60)
            return False, expected, f"{observed}; the resumed job is {resumed_status['state']}"
        if not has_processed(status, ROW_COUNT + 3):
            return False, expected, describe_stream(cluster, status)

        def count_sink_rows():
            return int(run_query(cluster, declare_delta_table("first_documents") + "SELECT COUNT(*) FROM first_documents")[0][0])

        is_complete = wait_until(lambda: count_sink_rows() == ROW_COUNT, 30, 1)
        return is_complete, expected, f"{count_sink_rows()} rows, {describe_stream(cluster, cluster.get_status(job_id))}"


if __name__ == "__main__":
    run_script(check_final_rows)
