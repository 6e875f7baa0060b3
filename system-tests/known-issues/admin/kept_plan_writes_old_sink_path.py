"""A job that keeps the plan of 272d3c3b is resumed from the directory to which its sink, a relative path, has moved.

--control starts the job with KEELSON, so that the resume keeps no plan.
"""

import uuid

from node_support import IS_CONTROL, print_step, run_check, support, wait_until
from upgrade_support import start_release, submit_stream, wait_for_rows


def check_resume(cluster):
    source = support.declare_monitored_events("depot INT, cents INT").replace("'events'", f"'{cluster.directory / 'events'}'")
    script = f"""{support.STREAM_SETTINGS} {source}
        CREATE TABLE charges (depot INT, amount INT) {support.format_delta_options('charges')};
        INSERT INTO charges SELECT DISTINCT depot, CAST(cents / 100. AS INT) FROM events;"""
    start_release(cluster, "KEELSON" if IS_CONTROL else "KEELSON_272D")
    job_id = submit_stream(cluster, script)
    cluster.write_events([{"depot": 1, "cents": 100}])
    support.assert_control("first event", [(1, 1)], wait_for_rows(cluster, job_id, "charges", [(1, 1)]))
    start_release(cluster, "KEELSON")
    cluster.stop_job(job_id)
    new_directory = cluster.directory / "moved"
    new_directory.mkdir()
    (cluster.directory / "charges").rename(new_directory / "charges")
    response = cluster.call_api("POST", "jobs", {"requestId": str(uuid.uuid4()), "script": script,
                                                 "baseDirectory": str(new_directory), "resumeJobId": job_id})
    if "jobId" not in response:
        return True, "two rows or a refusal", response
    job_id = response["jobId"]
    cluster.write_events([{"depot": 2, "cents": 200}])
    query = f"CREATE TABLE charges {support.format_delta_options('moved/charges')}; SELECT * FROM charges ORDER BY 1"
    rows = wait_until(lambda: cluster.run_sql(query).get_rows(), lambda values: values != ["1,1"] or cluster.is_finished(job_id))
    print_step("files at the old path:", [path.name for path in (cluster.directory / "charges").rglob("*.parquet")])
    return rows == ["1,1", "2,2"], "two rows or a refusal", f"{rows}, {cluster.describe_job(job_id)}"


run_check(check_resume)
