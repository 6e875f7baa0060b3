"""connectors-3: cleanup deletes live data files of a Delta table that Spark has rolled back from a shallow clone.

Spark names those files by absolute URIs, and keeps the tombstones of their relative paths in its checkpoint.
'vacuum.retention' shortens the default of 7 days. --control rolls the table back with RESTORE instead.
"""

import time

from connector_support import Spark
from service_support import IS_CONTROL, require_success, run_check, support

RETENTION_SECONDS = 30


def check_live_files(environment):
    spark, cluster = environment.start_server(Spark(environment.directory)), environment.start_cluster()
    table, backup = (f"delta.`{environment.directory / name}`" for name in ("invoices", "backup"))
    options = support.format_options({"connector": "delta", "path": "invoices", "vacuum.retention": f"{RETENTION_SECONDS} s"})

    def append_rows(values):
        require_success(cluster.run_sql(f"CREATE TABLE invoices (id BIGINT) {options}; INSERT INTO invoices VALUES {values}"))

    append_rows("(1), (2)")
    version = spark.run_sql(f"DESCRIBE HISTORY {table} LIMIT 1")[0]["version"]
    spark.run_sql(f"CREATE TABLE {backup} SHALLOW CLONE {table}")
    append_rows("(3)")
    # Spark refuses a clone into a table that has rows, and its error asks for this DELETE.
    spark.run_sql(f"DELETE FROM {table}", f"RESTORE TABLE {table} TO VERSION AS OF {version}" if IS_CONTROL
                  else f"CREATE OR REPLACE TABLE {table} SHALLOW CLONE {backup}")
    time.sleep(RETENTION_SECONDS + 1)
    support.assert_control("rows after the rollback", ["1", "2"], cluster.read_delta("invoices"))
    append_rows("(4)")
    time.sleep(3)
    rows = cluster.read_delta("invoices")
    return rows == ["1", "2", "4"], ["1", "2", "4"], rows


run_check(check_live_files)
