"""readers-10: an inferred Parquet table with a Spark interval cannot be copied.

In the control run, the file lacks Spark's schema.
"""

import json

import pyarrow
import pyarrow.parquet

from harness.cluster import Cluster
from harness.scenario import run_scenario
from harness.tables import format_options


def check_behavior(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    schema = json.dumps({"type": "struct", "fields": [{"name": "duration", "type": "interval day to second"}]})
    metadata = None if is_control else {"org.apache.spark.sql.parquet.row.metadata": schema}
    path = environment.directory / "1.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"duration": [1000000]}, metadata=metadata), path)
    source = {"connector": "filesystem", "path": path, "format": "parquet"}
    target = {"connector": "delta", "path": environment.directory / "target"}
    is_refused = cluster.is_refused(f"CREATE TABLE t {format_options(source)}; CREATE TABLE target {format_options(target)} AS SELECT * FROM t")
    return not is_refused, "a copy", "a refusal" if is_refused else "a copy"


run_scenario(check_behavior)
