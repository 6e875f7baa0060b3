"""INSERT OVERWRITE keeps an emptied partition (rewrites-2), or with --copy fails for a copied one (rewrites-11).

--control runs a similar query that the check classifies correctly.
"""

import sys

from cluster_support import Cluster, HarnessError, describe_job, format_delta_options, run_scenario

TABLE = f"""CREATE TABLE t (amount INT, day INT) PARTITIONED BY (day) {format_delta_options('t')};
    CREATE VIEW calendar (d) AS VALUES 1, 2;"""


def check_overwrite(environment, is_control):
    if "--copy" in sys.argv:
        expected_state = "SUCCEEDED"
        query = f"SELECT amount, day + 10 + {'amount' if is_control else 'RAND_INTEGER(2)'} FROM t WHERE amount > 0"
    else:
        expected_state = "FAILED"
        query = f"SELECT * FROM t WHERE amount > 0 AND (SELECT COUNT(*) FROM calendar WHERE d >= {1 if is_control else 'day'}) > 0"
    cluster = Cluster(environment).wait_for_nodes()
    cluster.run_job(TABLE + "INSERT INTO t VALUES (10, 1), (-5, 2)")
    job = cluster.wait_for_job(cluster.submit_job(f"{TABLE} INSERT OVERWRITE t {query}"))
    if job["state"] != "SUCCEEDED" and "every row of partition" not in describe_job(job):
        raise HarnessError(f"expected SUCCEEDED or an emptied partition, got {describe_job(job)}")
    return job["state"] == expected_state, expected_state, describe_job(job)


run_scenario(check_overwrite)
