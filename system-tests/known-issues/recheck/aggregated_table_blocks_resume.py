"""A bounded table that feeds an aggregation gains a row that no event has matched, and no resume of the unchanged script succeeds.

TABLE=file (default): the table is a JSON file that is rewritten. With --control, the file does not change.
TABLE=delta or TABLE=postgres: the job has retained rows, and loses them in a failed resume with reload-tables = 'unchanged'.
With --control, that attempt is left out.
"""

from node_support import IS_CONTROL, json, os, print_step, require_success, run_check, support
from upgrade_support import SETTINGS, read_rows, submit_stream, wait_for_checkpoints

TABLE = os.environ.get("TABLE", "file")


def check_resume(cluster):
    cluster.start_nodes("w1")
    options = support.format_delta_options("depots") if TABLE == "delta" else support.format_file_options("depots.json", "json")
    if TABLE == "postgres":
        postgres = cluster.start_postgres()
        postgres.run_sql("CREATE TABLE depots (depot INT, name TEXT)")
        options = postgres.format_options("depots")
    declaration = f"CREATE TABLE depots (depot INT, name VARCHAR) {options};"
    script = SETTINGS + declaration + support.declare_monitored_events("depot INT, cents BIGINT") + f"""
        SET 'stream.snapshot-tables' = 'depots';
        CREATE TABLE totals (depot INT, name VARCHAR, cents BIGINT, PRIMARY KEY (name) NOT ENFORCED)
        {support.format_delta_options('totals')};
        INSERT INTO totals SELECT MIN(depot), name, SUM(cents) FROM (SELECT depot, SUM(cents) AS cents FROM events GROUP BY depot)
        JOIN (SELECT depot, MAX(name) AS name FROM depots GROUP BY depot) USING (depot) GROUP BY name;"""

    def add_depot(depot, name):
        statement = f"INSERT INTO depots VALUES ({depot}, '{name}')"
        if TABLE == "postgres":
            postgres.run_sql(statement)
        elif TABLE == "delta":
            require_success(cluster.run_sql(declaration + statement))
        else:
            with (cluster.directory / "depots.json").open("a") as table_file:
                print(json.dumps(dict(depot=depot, name=name)), file=table_file)

    add_depot(1, "north")
    cluster.write_events([dict(depot=1, cents=1000)])
    job_id = submit_stream(cluster, script)
    wait_for_checkpoints(cluster, job_id)
    cluster.stop_job(job_id)
    if TABLE != "file" or not IS_CONTROL:
        add_depot(2, "south")
    cluster.write_events([dict(depot=1, cents=5)])
    expected = [(1, "north", 1005)]
    for mode in ["unchanged"] * (TABLE != "file" and not IS_CONTROL) + ["false", "true", "unchanged"]:
        response = cluster.post_job(script, job_id, {"stream.resume.reload-tables": mode})
        if "jobId" in response:
            job_id = response["jobId"]
            wait_for_checkpoints(cluster, job_id)
        print_step(mode, cluster.describe_job(job_id) if "jobId" in response else response)
        if not cluster.is_finished(job_id):
            break
    actual = read_rows(cluster, "totals")
    return actual == expected, expected, f"{actual}, {cluster.get_job(job_id)['state']}"


run_check(check_resume)
