"""A resume that edits two filters exchanges two aggregations' state if one new filter equals the other's old filter.

The thresholds 100 and 500 become 500 and 1000. With --control, they become 100 and 1000.
"""

from node_support import IS_CONTROL, run_check, support
from upgrade_support import SETTINGS, read_rows, submit_stream, wait_for_checkpoints


def format_script(*thresholds):
    return SETTINGS + support.declare_monitored_events("depot INT, cents BIGINT") + "".join(
        f"""CREATE TABLE {name} (depot INT, cents BIGINT, PRIMARY KEY (depot) NOT ENFORCED) {support.format_delta_options(name)};
        INSERT INTO {name} SELECT depot, SUM(cents) FROM events WHERE cents >= {threshold} GROUP BY depot;"""
        for name, threshold in zip(("billed", "insured"), thresholds))


def check_resume(cluster):
    cluster.start_nodes("w1")
    cluster.write_events([dict(depot=1, cents=200), dict(depot=1, cents=600)])
    job_id = submit_stream(cluster, format_script(100, 500))
    wait_for_checkpoints(cluster, job_id)
    cluster.stop_job(job_id)
    expected = [[(1, 2800)], [(1, 2600)]]
    response = cluster.post_job(format_script(100 if IS_CONTROL else 500, 1000), job_id)
    if "jobId" not in response:
        return not IS_CONTROL, f"{expected} or a refusal", response
    cluster.write_events([dict(depot=1, cents=2000)])
    wait_for_checkpoints(cluster, response["jobId"])
    actual = [read_rows(cluster, "billed"), read_rows(cluster, "insured")]
    return actual == expected, f"{expected} or a refusal", actual


run_check(check_resume)
