"""lists-1: an upserting stream job cannot be resumed after its Delta sink gets a CHECK constraint on a column that it omits.

In the control run, the constraint reads a column that the job writes.
"""

from deltalake import DeltaTable
from harness.cluster import Cluster, RequestRefused
from harness.scenario import Environment, poll_until, run_scenario, wait_until
from harness.tables import STREAM_SETTINGS, EventDirectory, format_delta_options


def check_job_resumes(environment: Environment, is_control: bool) -> tuple[bool, object, object]:
    cluster, events = Cluster(environment).wait_for_nodes(), EventDirectory(environment)
    path = environment.directory / "totals"
    columns = "depot INT PRIMARY KEY NOT ENFORCED, cents BIGINT, discount BIGINT"
    cluster.run_job(f"CREATE SCHEMA billing; CREATE TABLE billing.totals ({columns}) {format_delta_options(path)}")
    prefix = f"{STREAM_SETTINGS} CREATE TABLE events (depot INT, cents BIGINT) {events.options}; INSERT INTO billing.totals"
    script = f"{prefix} (depot, cents) SELECT depot, SUM(cents) FROM events GROUP BY depot"
    script_with_all_columns = f"{prefix} SELECT depot, SUM(cents), 0 FROM events GROUP BY depot"

    def read_total() -> str:
        return cluster.query_rows("SELECT SUM(cents) FROM billing.totals")[0][0]

    job_id = cluster.submit_job(script)
    events.write_events({"depot": 1, "cents": 1})
    wait_until(lambda: read_total() == "1", "the first event")
    column = "cents" if is_control else "discount"
    DeltaTable(str(path)).alter.add_constraint({"not_negative": f"{column} IS NULL OR {column} >= 0"})
    events.write_events({"depot": 1, "cents": 20})
    wait_until(lambda: cluster.get_job(job_id)["state"] == "FAILED", "the failure at the added constraint")
    refusals = []
    for resumed_script in (script, script_with_all_columns):
        try:
            cluster.submit_job(resumed_script, job_id)
        except RequestRefused as refusal:
            refusals.append(refusal)
        else:
            return poll_until(lambda: read_total() == "21", 60), "21", read_total()
    return False, "a resumed job", refusals


run_scenario(check_job_resumes)
