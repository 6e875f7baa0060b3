"""A task that crashes its worker must fail its job after three crashes, also if it reads a nondeterministic stage.

Each crashed worker is replaced by one with an empty disk, as on a container platform. MODE is the value of
batch.lineage-checkpoint.mode. With --control, the function of the first stage returns a constant.
"""

import os
import time

from batch_cluster import TERMINAL_STATES, Cluster, declare_function, describe_status, run_script

MAX_CRASH_COUNT = 4
TIMEOUT_SECONDS = 150


def check_crash_limit(directory, is_control):
    with Cluster(directory, 4, master_count=1, worker_memory="400m") as cluster:
        functions = declare_function(cluster, "get_load_time", f"""
            public long evaluate(long id) {{ return {"0" if is_control else "System.currentTimeMillis()"}; }}""")
        functions += declare_function(cluster, "compute_price", """
            public long evaluate(long id, long loadTime) {
              if (id == 77) {
                Runtime.getRuntime().halt(134);
              }
              return id;
            }""")
        job_id = cluster.submit_job(f"""{functions}
            CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '{os.environ.get("ROW_COUNT", 8_000_000)}');
            SELECT SUM(compute_price(parcel, load_time)) FROM (
              SELECT id / 2 AS parcel, MAX(get_load_time(id)) AS load_time FROM numbers GROUP BY id / 2) parcels""",
                                    {"batch.lineage-checkpoint.mode": os.environ.get("MODE", "off")})
        crash_count, deadline = 0, time.monotonic() + TIMEOUT_SECONDS
        while ((status := cluster.get_status(job_id))["state"] not in TERMINAL_STATES
               and crash_count < 3 * MAX_CRASH_COUNT and time.monotonic() < deadline):
            for worker in cluster.workers:
                if not worker.is_running():
                    crash_count += 1
                    print(f"crash {crash_count}: {worker.node_id}", flush=True)
                    worker.erase_directory()
                    cluster.start_node(worker)
            time.sleep(0.2)
        return (status["state"] == "FAILED" and crash_count <= MAX_CRASH_COUNT,
                f"FAILED after at most {MAX_CRASH_COUNT} crashes", f"{crash_count} crashes, {describe_status(status)}")


if __name__ == "__main__":
    run_script(check_crash_limit)
