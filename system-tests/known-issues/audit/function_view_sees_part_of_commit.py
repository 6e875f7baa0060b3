"""A query sees one of a job's two tables changed if it reads the PostgreSQL table through a view that calls a SQL function.

A stream job appends each event to a PostgreSQL table and a Delta table. The control's view selects from the table directly.
"""

import threading

from cluster_support import Cluster, EventDirectory, PostgresServer, format_delta_options, read_delta_rows, run_scenario, wait_until

QUERY_COUNT = 60


def check_behavior(environment, is_control):
    postgres, events = PostgresServer(environment), EventDirectory(environment)
    cluster = Cluster(environment, slot_count=8).wait_for_nodes()
    postgres.run_sql(f"""CREATE TABLE charges (cents bigint);
        CREATE FUNCTION list_charges() RETURNS TABLE (cents bigint) LANGUAGE sql STABLE AS 'SELECT * FROM charges';
        CREATE VIEW report AS SELECT * FROM {'charges' if is_control else 'list_charges()'}""")
    archive = f"CREATE TABLE archive (cents BIGINT) {format_delta_options('archive')};"
    cluster.submit_job(f"""SET 'execution.checkpointing.interval' = '200 ms';
        CREATE TABLE events (cents BIGINT) {events.options}; {archive}
        CREATE TABLE charges (cents BIGINT) {postgres.format_options('charges')};
        INSERT INTO charges SELECT cents FROM events; INSERT INTO archive SELECT cents FROM events""")
    is_ending = threading.Event()

    def write_events():
        while not is_ending.wait(0.05):
            events.write_events({"cents": 100})

    thread = threading.Thread(target=write_events, daemon=True)
    thread.start()
    wait_until(lambda: read_delta_rows(environment.directory / "archive"), "the first commit")
    script = f"""{archive} CREATE TABLE report {postgres.format_options('report')};
        SELECT (SELECT SUM(cents) FROM archive) - (SELECT SUM(cents) FROM report)"""
    differences = [int(cluster.query_rows(script)[0][0]) for _ in range(QUERY_COUNT)]
    is_ending.set()
    thread.join()
    wrong_differences = [difference for difference in differences if difference]
    return not wrong_differences, f"equal sums in {QUERY_COUNT} queries", f"{len(wrong_differences)} differences: {wrong_differences[:10]}"


run_scenario(check_behavior)
