"""A kept plan applies its own filter to the splits that this version's filter has selected, so its join loses rows.

A job of f316c2a joins the rate that is valid at CURRENT_TIMESTAMP. That rate expires, and the unchanged script resumes after
the upgrade. Either rate is accepted for the next event. TABLE_KINDS selects among delta, parquet and jdbc.
With --control, the first rate does not expire.
"""

import datetime
import os
import time

import deltalake
import pyarrow
import pyarrow.parquet

from edit_support import SETTINGS, stop_after_events
from node_support import IS_CONTROL, run_check, support
from upgrade_support import read_rows, start_release, submit_stream, wait_for_rows


def create_rates(cluster, table_kind, rates):
    """Returns the WITH clause of a table of `rates`. A file-based table has one file per rate."""
    if table_kind == "jdbc":
        postgres = cluster.start_postgres()
        postgres.run_sql("CREATE TABLE rates (depot bigint, rate bigint, valid_from timestamptz, valid_to timestamptz)")
        for rate in rates:
            postgres.run_sql(f"INSERT INTO rates VALUES {tuple(map(str, rate.values()))}")
        return postgres.format_options("rates")
    path = cluster.directory / table_kind
    path.mkdir()
    for index, rate in enumerate(rates):
        if table_kind == "delta":
            deltalake.write_deltalake(path, pyarrow.Table.from_pylist([rate]), mode="append")
        else:
            pyarrow.parquet.write_table(pyarrow.Table.from_pylist([rate]), path / f"{index}.parquet")
    return support.format_delta_options(path) if table_kind == "delta" else support.format_file_options(path, "parquet")


def check_resume(cluster):
    start_release(cluster, "KEELSON_F316")
    expiry_time = datetime.datetime.fromtimestamp(int(time.time()) + (3600 if IS_CONTROL else 25), datetime.timezone.utc)
    year = datetime.timedelta(days=365)
    rates = [dict(depot=1, rate=2, valid_from=expiry_time - year, valid_to=expiry_time),
             dict(depot=1, rate=3, valid_from=expiry_time, valid_to=expiry_time + year)]
    scripts = {kind: f"""{SETTINGS} {support.declare_monitored_events('depot BIGINT, weight BIGINT')}
        CREATE TABLE rates {create_rates(cluster, kind, rates)};
        CREATE TABLE totals (depot BIGINT, cents BIGINT, PRIMARY KEY (depot) NOT ENFORCED) {support.format_delta_options(kind + '_totals')};
        INSERT INTO totals SELECT depot, SUM(weight * rate) FROM events JOIN rates USING (depot)
        WHERE valid_from <= CURRENT_TIMESTAMP AND valid_to > CURRENT_TIMESTAMP GROUP BY depot;"""
               for kind in os.environ.get("TABLE_KINDS", "delta,parquet,jdbc").split(",")}
    cluster.write_events([dict(depot=1, weight=1)])
    job_ids = {kind: submit_stream(cluster, script) for kind, script in scripts.items()}
    for kind, job_id in job_ids.items():
        support.assert_control("first total", [(1, 2)], wait_for_rows(cluster, job_id, kind + "_totals", [(1, 2)]))
    start_release(cluster, "KEELSON")
    for job_id in job_ids.values():
        stop_after_events(cluster, job_id, 1)
    if not IS_CONTROL:
        time.sleep(max(0, expiry_time.timestamp() + 2 - time.time()))
    cluster.write_events([dict(depot=1, weight=100)])
    for kind, job_id in job_ids.items():
        stop_after_events(cluster, submit_stream(cluster, scripts[kind], job_id), 2)
    totals = {kind: read_rows(cluster, kind + "_totals")[0][1] for kind in scripts}
    return set(totals.values()) <= {202, 302}, "a total of 202 or 302", totals


run_check(check_resume)
