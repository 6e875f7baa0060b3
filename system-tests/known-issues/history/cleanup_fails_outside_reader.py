"""K11: cleanup deletes the files of a version that another engine is still reading.

A retention of 0 s and a batch commit stand for the 15 minutes of a stream job. The control run has a retention of one hour.
"""

import deltalake
import pyarrow.parquet

from cluster_support import Cluster, format_options, run_scenario


def check_behavior(environment, is_control):
    cluster, path = Cluster(environment).wait_for_nodes(), environment.directory / "ids"
    options = format_options({"connector": "delta", "path": path, "vacuum.retention": "1 h" if is_control else "0 s"})
    script = f"CREATE OR REPLACE TABLE ids {options} AS SELECT 1 AS id"
    cluster.run_job(script)
    file_uris = deltalake.DeltaTable(path).file_uris()
    cluster.run_job(script)
    try:
        row_count = sum(pyarrow.parquet.read_metadata(uri).num_rows for uri in file_uris)
    except FileNotFoundError as error:
        return False, "1 row", str(error)
    return row_count == 1, "1 row", f"{row_count} rows"


run_scenario(check_behavior)
