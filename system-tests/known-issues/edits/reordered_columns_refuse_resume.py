"""An unchanged script cannot resume after its joined Parquet table was rewritten with the same columns in another order.

  retained: the current version starts a job that retains the table.
  kept: 272d3c3b starts a job whose plan the resume keeps. The table is not retained.
With --control, the rewritten file has the former order.
"""

import pyarrow
import pyarrow.parquet

from edit_support import SETTINGS, declare_totals, resume_stream, run_stream, support
from node_support import IS_CONTROL, run_check
from upgrade_support import start_release

QUERIES = {
    "kept": "SELECT k, SUM(CAST(v * 100 / 100. AS BIGINT) * rate) FROM events JOIN rates USING (k) GROUP BY k",
    "retained": "SELECT k, SUM(n * rate) FROM (SELECT k, v, SUM(v) n FROM events GROUP BY k, v) JOIN rates USING (k) GROUP BY k",
}
SCRIPTS = {name: f"""{SETTINGS} {support.declare_monitored_events('k BIGINT, v BIGINT')} {declare_totals(name)}
    SET 'stream.snapshot-tables' = 'rates'; CREATE TABLE rates {support.format_file_options('rates.parquet', 'parquet')};
    INSERT INTO totals {query}""" for name, query in QUERIES.items()}


def check_resumes(cluster):
    rates = pyarrow.table({"k": [1], "rate": [2]})
    pyarrow.parquet.write_table(rates, cluster.directory / "rates.parquet")
    cluster.write_events([dict(k=1, v=1)])
    job_ids = {}
    for name, launcher_variable in [("kept", "KEELSON_272D"), ("retained", "KEELSON")]:
        start_release(cluster, launcher_variable)
        job_ids[name] = run_stream(cluster, SCRIPTS[name], 1)
    pyarrow.parquet.write_table(rates if IS_CONTROL else rates.select(["rate", "k"]), cluster.directory / "rates.parquet")
    cluster.write_events([dict(k=1, v=10)])
    results = {name: resume_stream(cluster, SCRIPTS[name], job_id, 2, name) for name, job_id in job_ids.items()}
    return all(rows == [(1, 22)] for rows in results.values()), [(1, 22)], results


run_check(check_resumes)
