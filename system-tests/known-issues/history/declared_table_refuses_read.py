"""delivery-10: a query of one table is refused if its script declares another sink of a stream job that failed between them.

In the control run, the script declares only the table that it reads.
"""

from cluster_support import Cluster, EventDirectory, PostgresServer, RequestRefused, format_options, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    cluster.wait_for_nodes()
    postgres.run_sql("CREATE TABLE lines (id bigint)")
    delta_options = format_options({"connector": "delta", "path": environment.directory / "copies"})
    lines = f"CREATE TABLE lines (id BIGINT) {postgres.format_options('lines')};"
    copies = f"CREATE TABLE copies (id BIGINT NOT NULL) {delta_options};"
    job_id = cluster.submit_job(f"""CREATE TABLE events (id BIGINT) {events.options}; {lines} {copies}
        INSERT INTO lines SELECT id FROM events; INSERT INTO copies SELECT NULLIF(id, 2) FROM events""")
    for event_id in (1, 2):
        events.write_events({"id": event_id})
        wait_until(lambda row_count=event_id: len(postgres.run_sql("TABLE lines")) == row_count, f"row {event_id}", 30)
    wait_until(lambda: cluster.get_job(job_id)["state"] == "FAILED", "the rejection of event 2")
    try:
        cluster.run_job(lines + ("" if is_control else copies) + "SELECT COUNT(*) FROM lines")
    except RequestRefused as refusal:
        return False, "an accepted query", refusal
    return True, "an accepted query", "an accepted query"


run_scenario(check_behavior)
