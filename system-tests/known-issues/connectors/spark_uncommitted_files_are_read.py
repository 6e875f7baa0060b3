"""connectors-5: the files that a Spark Structured Streaming query has not committed in `_spark_metadata` are read, so rows count twice.

Spark is killed after one task of a micro-batch has finished, and is then restarted. --control leaves the killed run out.
"""

from connector_support import Spark
from service_support import IS_CONTROL, SetupError, run_check, support, wait_until


def check_committed_rows(environment):
    cluster = environment.start_cluster()
    input_directory, output_directory = environment.directory / "events", environment.directory / "scans"
    cluster.write_events({"id": 1})
    cluster.write_events({"id": 2})
    if not IS_CONTROL:
        (first_run_directory := environment.directory / "first-run").mkdir()
        spark = environment.start_server(Spark(first_run_directory))
        slow_id = "IF(id = 2, COALESCE(CAST(reflect('java.lang.Thread', 'sleep', id * 100000) AS BIGINT), id), id) AS id"
        print(f"STREAM {input_directory} {output_directory} {slow_id}", file=spark.process.stdin, flush=True)
        if not wait_until(lambda: any(path.read_bytes()[4:].endswith(b"PAR1") for path in output_directory.glob("part-*")), timeout_seconds=150):
            raise SetupError("Spark has written no file within 150 s")
        spark.stop_processes()
    spark = environment.start_server(Spark(environment.directory))
    spark_rows = spark.run_sql(f"STREAM {input_directory} {output_directory} id", f"SELECT id FROM parquet.`{output_directory}` ORDER BY id")
    support.assert_control("Spark's rows", [{"id": 1}, {"id": 2}], spark_rows)
    result = cluster.scan_files("scans", "parquet", "id BIGINT")
    return result.get_rows() == ["1", "2"] or result.is_refusal("_spark_metadata"), "['1', '2'], or a refusal", result.get_rows()


run_check(check_committed_rows)
