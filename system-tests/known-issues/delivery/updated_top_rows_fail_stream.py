"""An UPDATE of a column that the job does not write ends a top-N stream job with SINK_CONFLICT. No client deletes a row.

The preceding commit overlaps another writer's transaction. With --control, it does not.
"""

import psycopg

from delivery_support import create_stream_script, start_servers, wait_for_value
from node_support import IS_CONTROL, run_check


def check_upserts(cluster):
    postgres = start_servers(cluster, "CREATE TABLE latest (id int PRIMARY KEY, event_count bigint, is_reviewed bool)")
    job_id = cluster.start_job(create_stream_script(f"""
        CREATE TABLE latest (id INT, event_count BIGINT, PRIMARY KEY (id) NOT ENFORCED) {postgres.format_options('latest')};
        INSERT INTO latest SELECT id, COUNT(*) FROM events GROUP BY id ORDER BY id DESC LIMIT 100"""))
    with psycopg.connect(hostaddr="127.0.0.1", port=postgres.port, user="test", dbname="postgres") as connection:
        for last_id in range(50, 301, 50):
            if not IS_CONTROL:
                connection.execute("UPDATE latest SET is_reviewed = true WHERE id = -1")
            cluster.write_events({"id": event_id} for event_id in range(last_id - 49, last_id + 1))
            is_committed = wait_for_value(cluster, postgres, job_id, "SELECT max(id) FROM latest", last_id)
            connection.commit()
            if not is_committed:
                break
            postgres.run_sql("UPDATE latest SET is_reviewed = true")
    summary = postgres.run_sql("SELECT count(*), max(id) FROM latest")
    return is_committed, "row count and highest id ['100,300'], RUNNING", f"{summary}, {cluster.describe_job(job_id)}"


run_check(check_upserts)
