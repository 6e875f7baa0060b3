"""services-20: a row that violates a deferrable constraint makes a stream job reject 10 MB of valid rows that reference each other.

The control run has no invalid row.
"""

from cluster_support import Cluster, EventDirectory, PostgresServer, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    cluster.wait_for_nodes()
    postgres.run_sql("CREATE TABLE stops (id bigint PRIMARY KEY, next_id bigint REFERENCES stops DEFERRABLE, notes text)")
    row_count = 100
    next_ids = {index: (index + 1) % row_count for index in range(row_count)} | {-1: -1, -2: -1 if is_control else -3}
    events.write_events(*({"id": row_id, "next_id": next_id} for row_id, next_id in next_ids.items()))
    cluster.submit_job(f"""SET 'stream.rejected-rows' = 'skip'; SET 'parallelism.default' = '1';
        CREATE TABLE events (id BIGINT, next_id BIGINT) {events.options};
        CREATE TABLE stops (id BIGINT, next_id BIGINT, notes VARCHAR) {postgres.format_options('stops')};
        INSERT INTO stops SELECT id, next_id, REPEAT(CAST(id AS VARCHAR), 50000) FROM events""")
    wait_until(lambda: postgres.run_sql("SELECT 1 FROM stops WHERE id = -1"), "the commit")
    stored_count = postgres.run_sql("SELECT count(*) FROM stops WHERE id >= 0")[0][0]
    return stored_count == row_count, f"{row_count} rows", stored_count


run_scenario(check_behavior)
