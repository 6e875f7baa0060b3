"""A stream job that upserts totals into PostgreSQL."""

from service_support import support

ROW_COUNT_QUERY = "SELECT count(*) FROM totals"


def start_totals_stream(environment):
    """Returns the server, the cluster and the job id, once `totals` has the depots 1 and 2."""
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    postgres.run_sql("CREATE TABLE totals (depot int PRIMARY KEY, total numeric(20, 2))")
    cluster.write_events({"depot": 1, "amount": 1}, {"depot": 2, "amount": 1})
    job_id = cluster.start_stream(f"""{support.declare_monitored_events('depot INT, amount INT')}
        CREATE TABLE totals (depot INT, total DECIMAL(20, 2), PRIMARY KEY (depot) NOT ENFORCED) {postgres.format_options('totals')};
        INSERT INTO totals SELECT depot, SUM(amount) FROM events GROUP BY depot""")
    support.assert_control("first commit", ["2"], postgres.wait_for_rows(ROW_COUNT_QUERY, ["2"]))
    return postgres, cluster, job_id


def check_next_commit(postgres, cluster, job_id):
    cluster.write_events({"depot": 3, "amount": 1})
    row_count = postgres.wait_for_rows(ROW_COUNT_QUERY, ["3"])
    return row_count == ["3"], "the row count ['3']", f"{row_count}, {cluster.get_status(job_id)}"
