"""A second Keelson job deletes a referenced row between a batch job's verification and its publication, so that job stays half published.

The first job writes `ledger` on one PostgreSQL server, where its commit is slow, and `charges` on another. The second job replaces `depots`, which
`charges` references. In the control, the second job keeps the referenced row.
"""

from cluster_support import TERMINAL_STATES, Cluster, InsertBarrier, PostgresServer, describe_job, run_scenario


def check_behavior(environment, is_control):
    cluster, accounting, billing = Cluster(environment), PostgresServer(environment), PostgresServer(environment, "billing")
    accounting.run_sql("CREATE TABLE ledger (depot bigint)")
    billing.run_sql("""CREATE TABLE depots (id bigint PRIMARY KEY); INSERT INTO depots VALUES (1), (2);
        CREATE TABLE charges (depot bigint REFERENCES depots DEFERRABLE)""")
    barrier = InsertBarrier(accounting, "ledger", 2)
    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE ledger (depot BIGINT) {accounting.format_options('ledger')};
        CREATE TABLE charges (depot BIGINT) {billing.format_options('charges')};
        INSERT INTO ledger VALUES (2); INSERT INTO charges VALUES (2)""")
    barrier.wait_for_insertion()
    second_job_id = cluster.submit_job(f"""CREATE TABLE depots (id BIGINT) {billing.format_options('depots')};
        INSERT OVERWRITE depots VALUES (1), ({2 if is_control else 3})""")
    cluster.wait_for_job(second_job_id, 15)
    barrier.release_insertions()
    job = cluster.wait_for_job(job_id, 30)
    row_counts = [len(accounting.run_sql("TABLE ledger")), len(billing.run_sql("TABLE charges"))]
    return (job["state"] in TERMINAL_STATES and row_counts[0] == row_counts[1], "the first job ends with both of its tables changed, or neither",
            f"the second job is {cluster.get_job(second_job_id)['state']}, ledger and charges have {row_counts} rows, and the first job is {describe_job(job)}")


run_scenario(check_behavior)
