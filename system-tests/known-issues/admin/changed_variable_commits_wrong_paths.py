"""While all nodes are stopped, the tables move to another volume. A symbolic link stays, and the nodes' TABLE_ROOT gets the new path.

A running stream job has a pending commit, because its PostgreSQL sink was failing. --control keeps the value of TABLE_ROOT.
"""

import os

from node_support import IS_CONTROL, run_check, support, wait_until
from upgrade_support import submit_stream, wait_for_rows


def check_restart(cluster):
    postgres, start_node = cluster.start_postgres(), cluster.start_node
    cluster.start_node = lambda role, node_id, arguments: start_node(role, node_id, [*arguments, "--allow-env", "TABLE_ROOT"])
    os.environ["TABLE_ROOT"] = str(cluster.directory / "tables")
    cluster.start_nodes("w1")
    script = f"""{support.STREAM_SETTINGS} {support.declare_monitored_events('id INT')}
        CREATE TABLE alerts (id INT) {postgres.format_options('alerts')}; INSERT INTO alerts SELECT id FROM events;
        CREATE TABLE charges (id INT) {support.format_delta_options('${env:TABLE_ROOT}/charges')}; INSERT INTO charges SELECT id FROM events;"""
    # 272d3c3b does not have the option.
    job_id = cluster.post_job(script).get("jobId") or submit_stream(cluster, script, options={"job.location-variables": "TABLE_ROOT"})
    cluster.write_events([{"id": 1}])
    support.assert_control("first event", [(1,)], wait_for_rows(cluster, job_id, "tables/charges", [(1,)]))
    postgres.run_sql("""CREATE FUNCTION fail_commit() RETURNS trigger AS $$ BEGIN RAISE EXCEPTION 'outage' USING ERRCODE = '57P03'; END $$
        LANGUAGE plpgsql; CREATE TRIGGER outage AFTER INSERT ON alerts FOR EACH ROW EXECUTE FUNCTION fail_commit()""")
    cluster.write_events([{"id": 2}])
    support.assert_control("pending commit", True, wait_until(lambda: "being retried" in cluster.describe_job(job_id)))
    cluster.stop_nodes()
    postgres.run_sql("DROP TRIGGER outage ON alerts")
    (cluster.directory / "tables").rename(cluster.directory / "second_volume")
    (cluster.directory / "tables").symlink_to("second_volume")
    if not IS_CONTROL:
        os.environ["TABLE_ROOT"] = str(cluster.directory / "second_volume")
    cluster.start_nodes("w1")
    query = f"CREATE TABLE charges {support.format_delta_options('second_volume/charges')}; SELECT * FROM charges ORDER BY 1"
    rows = wait_until(lambda: cluster.run_sql(query).get_rows(), lambda values: values != ["1"] or cluster.is_finished(job_id))
    return (rows == ["1", "2"] or (rows == ["1"] and cluster.is_finished(job_id)), "two rows, or one row and a failed job",
            f"{rows}, {cluster.describe_job(job_id)}")


run_check(check_restart)
