"""An inferred Parquet table with a Spark interval can no longer be copied to Delta. --control omits Spark's schema."""

import json

import pyarrow

from format_support import declare_table, run_check
from support import format_delta_options


def check_interval_copy(cluster, is_control):
    spark_schema = json.dumps({"type": "struct", "fields": [{"name": "duration", "type": "interval day to second"}]})
    metadata = None if is_control else {"org.apache.spark.sql.parquet.row.metadata": spark_schema}
    cluster.write_table("interval.parquet", pyarrow.table({"duration": [1000000]}, metadata=metadata))
    return [], cluster.fetch_rows(declare_table("interval.parquet", "parquet"),
                                  f"CREATE TABLE target {format_delta_options('target')} AS SELECT * FROM t")


run_check(check_interval_copy)
