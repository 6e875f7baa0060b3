"""A stream job of 272d3c3b whose joined table has a conversion that is now refused cannot continue, also with the changelog's upgrade step.

Each job is resumed with its unchanged script and with each edit, under all values of 'stream.resume.reload-tables'.
With --control, the tables have values that convert exactly.
"""

from node_support import IS_CONTROL, print_step, run_check, support, wait_until
from upgrade_support import read_rows, start_release, submit_stream


def check_upgrade(cluster):
    postgres = cluster.start_postgres()
    postgres.run_sql(f"CREATE TABLE rates AS SELECT 1 AS depot, 1 / CAST({4 if IS_CONTROL else 3} AS double precision) AS rate")
    (cluster.directory / "contracts.csv").write_text(f"depot,start_date\n1,2024-01-01 {'00' if IS_CONTROL else '10'}:00:00\n")
    (cluster.directory / "rates.csv").write_text(f"depot;rate\n1;{'1.25' if IS_CONTROL else '1.250'}\n")

    def format_csv_options(path, options=None):
        return support.format_options({"connector": "filesystem", "path": path, "format": "csv", "csv.header": "true"} | (options or {}))

    database, contracts = postgres.format_options("rates"), format_csv_options("contracts.csv")
    semicolons = {"csv.field-delimiter": ";"}
    discount = "CASE WHEN {} <= DATE '2024-01-01' THEN weight ELSE 0 END"
    # name: [(column and options of the joined table, summed expression)], starting with the unchanged script
    variants_by_name = {
        "real": [(f"rate FLOAT) {database}", "weight * rate"), (f"rate DOUBLE) {database}", "weight * rate"),
                 (f"rate DOUBLE) {database}", "weight * CAST(rate AS FLOAT)"), (f"rate VARCHAR) {database}", "weight * CAST(rate AS FLOAT)")],
        "date": [(f"start_date DATE) {contracts}", discount.format("start_date")),
                 (f"start_date TIMESTAMP) {contracts}", discount.format("CAST(start_date AS DATE)")),
                 (f"start_date VARCHAR) {contracts}", discount.format("CAST(start_date AS DATE)"))],
        "separator": [(f"rate DECIMAL(9, 3)) {format_csv_options('rates.csv', options)}", "weight * rate")
                      for options in (semicolons, semicolons | {"csv.decimal-separator": "."})]}

    def format_script(name, declaration, expression):
        return f"""{support.STREAM_SETTINGS} SET 'stream.snapshot-tables' = 'rates';
            {support.declare_monitored_events('depot INT, weight INT')} CREATE TABLE rates (depot INT, {declaration};
            CREATE TABLE totals (depot INT, event_count BIGINT, amount DOUBLE, PRIMARY KEY (depot) NOT ENFORCED) {support.format_delta_options(name)};
            INSERT INTO totals SELECT depot, COUNT(*), CAST(SUM({expression}) AS DOUBLE) FROM events JOIN rates USING (depot) GROUP BY depot;"""

    def has_events(name, event_count):
        return [row[1] for row in read_rows(cluster, name)] == [event_count]

    def resume_job(name, job_id):
        for variant in variants_by_name[name]:
            for reload_mode in ("false", "true", "unchanged"):
                response = cluster.post_job(format_script(name, *variant), job_id, {"stream.resume.reload-tables": reload_mode})
                job_id = response.get("jobId", job_id)
                wait_until(lambda: has_events(name, 2) or cluster.is_finished(job_id), timeout_seconds=40)
                print_step(name, variant[0].partition(")")[0], reload_mode, response.get("message") or cluster.describe_job(job_id))
                if has_events(name, 2):
                    return True
        return False

    start_release(cluster, "KEELSON_272D")
    job_ids = {name: submit_stream(cluster, format_script(name, *variants[0])) for name, variants in variants_by_name.items()}
    cluster.write_events([{"depot": 1, "weight": 1}])
    support.assert_control("first event", True, wait_until(lambda: all(has_events(name, 1) for name in job_ids), timeout_seconds=60))
    start_release(cluster, "KEELSON")
    for job_id in job_ids.values():
        cluster.stop_job(job_id)
    cluster.write_events([{"depot": 1, "weight": 10}])
    stranded_names = [name for name, job_id in job_ids.items() if not resume_job(name, job_id)]
    return not stranded_names, "each job continues with some script", f"no script continues {stranded_names}"


run_check(check_upgrade)
