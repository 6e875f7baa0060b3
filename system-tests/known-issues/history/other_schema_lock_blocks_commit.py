"""delivery-9: an open transaction that drops another schema's keelson_commits_v1 blocks an INSERT OVERWRITE.

In the control run, the dropped schema has no keelson_commits_v1.
"""

from cluster_support import Cluster, PostgresServer, run_scenario


def check_behavior(environment, is_control):
    cluster, postgres = Cluster(environment), PostgresServer(environment)
    cluster.wait_for_nodes()
    postgres.run_sql("CREATE SCHEMA staging; CREATE SCHEMA billing; CREATE TABLE billing.lines (id int)")
    if not is_control:
        cluster.run_job(f"CREATE TABLE t (id INT) {postgres.format_options('staging.lines')}; INSERT INTO t VALUES (1)")
    with postgres.open_connection() as connection, connection.transaction():
        connection.execute("DROP SCHEMA staging CASCADE")
        job_id = cluster.submit_job(
            f"CREATE TABLE t (id INT) {postgres.format_options('billing.lines')}; INSERT OVERWRITE t VALUES (1)")
        state = cluster.wait_for_job(job_id, 20)["state"]
    return state == "SUCCEEDED", "SUCCEEDED within 20 s", state


run_scenario(check_behavior)
