"""erasure-2: VACUUM RETAIN 0 HOURS keeps a column that delta-rs has dropped with a partial overwrite, which needs no column mapping.

--control overwrites the whole table.
"""

import pyarrow
import pyarrow.parquet
from deltalake import write_deltalake
from harness.cluster import Cluster
from harness.scenario import Environment, run_scenario
from harness.tables import format_delta_options


def check_files_lack_column(environment: Environment, is_control: bool) -> tuple[bool, str, object]:
    cluster, path = Cluster(environment).wait_for_nodes(), environment.directory / "customers"
    write_deltalake(path, pyarrow.table({"id": [1, 2], "depot": [1, 2], "email": ["first", "second"]}), partition_by=["depot"])
    write_deltalake(path, pyarrow.table({"id": [1], "depot": [1]}), mode="overwrite", schema_mode="overwrite",
                    predicate=None if is_control else "depot = 1")
    job = cluster.get_job(cluster.run_job(f"CREATE TABLE customers {format_delta_options(path)}; VACUUM customers RETAIN 0 HOURS"))
    file_count = sum("email" in pyarrow.parquet.read_schema(file).names for file in path.rglob("*.parquet"))
    return not file_count, "no file with the column email", f"{file_count} files, warnings: {job['warnings']}"


run_scenario(check_files_lack_column)
