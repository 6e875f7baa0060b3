"""Resumes an unchanged script after its joined table has been rewritten with the same rows, and checks the totals.

FIRST_LAUNCHER names the environment variable of the launcher that starts the jobs. CASE_PATTERN selects cases by name.
KEEP_PLAN=1 uses an expression that this version plans differently.
"""

import itertools
import json
import os
import re
from concurrent.futures import ThreadPoolExecutor

import deltalake
import pyarrow
import pyarrow.parquet

from edit_support import SETTINGS, SetupError, read_text_rows, stop_after_events
from node_support import run_check, support
from upgrade_support import start_release, submit_stream

SUMS = "(SELECT k, SUM(v) n FROM events GROUP BY k)"
# This version plans the literal 100. differently, so a resume keeps the plan of an earlier release.
EVENTS = "(SELECT k, CAST(v * 100 / 100. AS BIGINT) v FROM events)" if os.environ.get("KEEP_PLAN") else "events"
RATES = "(SELECT CAST(depot AS INT) k, MAX(rate) rate FROM rates GROUP BY 1)"
QUERIES = {
    "before": "SELECT k, SUM(v * CAST(rate AS INT)) FROM events JOIN rates ON k = CAST(depot AS INT) GROUP BY k",
    "filtering": f"SELECT k, n * CAST(rate AS INT) FROM {SUMS} JOIN {RATES} USING (k)",
    "left": f"SELECT k, n * CAST(rate AS INT) FROM {SUMS} LEFT JOIN {RATES} USING (k)",
    "retracting": "SELECT k, SUM(n * CAST(rate AS INT)) FROM (SELECT k, v, SUM(v) n FROM events GROUP BY k, v) JOIN rates ON k = CAST(depot AS INT) GROUP BY k",
    "empty": f"SELECT k, n * (k + 1) FROM {SUMS} WHERE k NOT IN (SELECT CAST(depot AS INT) FROM rates WHERE label = 'blocked')",
}
SNAPSHOT_SETTING = "" if os.environ.get("FIRST_LAUNCHER") == "KEELSON_F316" else "SET 'stream.snapshot-tables' = 'rates';"
FORMATS = ("parquet", "csv", "json", "delta", "jdbc")
COLUMNS_BY_CHANGE = {"none": None, "rewritten": ("depot", "rate", "label"), "reordered": ("label", "rate", "depot"),
                     "extended": ("extra", "depot", "rate", "label")}


def check_resumes(cluster):
    postgres = cluster.start_postgres()

    def write_table(name, table_format, columns):
        rows = [{column: dict(depot=k, rate=k + 1, label="open", extra=7)[column] for column in columns} for k in (1, 2)]
        path = cluster.directory / name
        path.mkdir(exist_ok=True)
        if table_format == "parquet":
            pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path / "rates.parquet")
        elif table_format == "csv":
            (path / "rates.csv").write_text("".join(",".join(map(str, line)) + "\n" for line in [columns, *map(dict.values, rows)]))
        elif table_format == "json":
            (path / "rates.json").write_text("".join(json.dumps(row) + "\n" for row in rows))
        elif table_format == "delta":
            deltalake.write_deltalake(path, pyarrow.Table.from_pylist(rows), mode="overwrite", schema_mode="overwrite")
        else:
            values = ", ".join(str(tuple(row.values())) for row in rows)
            postgres.run_sql(f"DROP TABLE IF EXISTS {name}; CREATE TABLE {name} ({', '.join(columns)}) AS VALUES {values}")

    def format_script(case):
        name, (query, table_format, _) = "_".join(case), case
        options = {"delta": support.format_delta_options(name), "jdbc": postgres.format_options(name)}.get(
            table_format, support.format_file_options(name, table_format))
        if table_format in ("csv", "json"):
            options = "(depot INT, rate INT, label VARCHAR) " + options.replace("= 'csv'", "= 'csv', 'csv.header' = 'true'")
        return f"""{SETTINGS} {support.declare_monitored_events('k INT, v BIGINT')} CREATE TABLE rates {options};
            {SNAPSHOT_SETTING}
            CREATE TABLE totals (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED) {support.format_delta_options(name + '_totals')};
            INSERT INTO totals {QUERIES[query].replace('events', EVENTS)};"""

    def start_case(case):
        write_table("_".join(case), case[1], COLUMNS_BY_CHANGE["rewritten"])
        try:
            job_id = submit_stream(cluster, format_script(case))
            stop_after_events(cluster, job_id, 2)
            return job_id
        except SetupError as error:
            print("not started", case, str(error)[:200], flush=True)

    def resume_case(case, job_id):
        if not job_id:
            return None
        if columns := COLUMNS_BY_CHANGE[case[2]]:
            write_table("_".join(case), case[1], columns)
        for resume_number in (1, 2):
            try:
                job_id = submit_stream(cluster, format_script(case), job_id)
                stop_after_events(cluster, job_id, 4)
            except SetupError as error:
                return f"resume {resume_number}: {error}"
        rows = read_text_rows(cluster, "_".join(case) + "_totals")
        return None if rows == [("1", "22"), ("2", "66")] else f"wrong rows {rows}"

    cases = [case for case in itertools.product(QUERIES, FORMATS, COLUMNS_BY_CHANGE)
             if re.search(os.environ.get("CASE_PATTERN", ""), "_".join(case))]
    start_release(cluster, os.environ.get("FIRST_LAUNCHER", "KEELSON"), 16)
    cluster.write_events([dict(k=1, v=1), dict(k=2, v=2)])
    with ThreadPoolExecutor(5) as executor:
        job_ids = list(executor.map(start_case, cases))
        start_release(cluster, "KEELSON", 16)
        cluster.write_events([dict(k=1, v=10), dict(k=2, v=20)])
        failure_count = 0
        for case, failure in zip(cases, executor.map(resume_case, cases, job_ids)):
            if failure:
                print(case, re.sub('the submission.*job [-0-9a-f]+:', 'refused:', failure)[:200], flush=True)
                failure_count += 1
    return not failure_count, f"{len(cases)} exact results", f"{failure_count} failures"


run_check(check_resumes)
