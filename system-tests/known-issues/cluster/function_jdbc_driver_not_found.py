"""A Java function that calls DriverManager.getConnection fails with "No suitable driver".

TRIGGER=bundled (default) adds the PostgreSQL driver with ADD JAR; TRIGGER=node relies on the node's driver.
The same script runs six times on a cluster of three workers. --control instantiates the driver without DriverManager.
"""

import os
from pathlib import Path

from client_support import PostgreSQL, declare_range, run_check, start_cluster

FUNCTION_SOURCE = """public class Lookup implements dev.keelson.api.function.ScalarFunction {
    public long evaluate(String url) throws Exception {
      try (var connection = %s; var rows = connection.createStatement().executeQuery("SELECT 42")) {
        rows.next();
        return rows.getLong(1);
      }
    } }"""


def check_driver_is_found(is_control):
    postgres = PostgreSQL()
    try:
        postgres.start_processes()
        with start_cluster(worker_count=3, worker_memory="512m", slot_count=1) as cluster:
            connect_call = ("new org.postgresql.Driver().connect(url, new java.util.Properties())" if is_control
                            else "java.sql.DriverManager.getConnection(url)")
            cluster.build_jar("lookup.jar", {"Lookup.java": FUNCTION_SOURCE % connect_call})
            driver_path = next(Path(cluster.get_library_classpath()).parent.glob("*postgresql*.jar"))
            add_driver = "" if os.environ.get("TRIGGER") == "node" else f"ADD JAR '{driver_path}';"
            script = f"""{add_driver} ADD JAR 'lookup.jar'; CREATE FUNCTION lookup_value AS 'Lookup';
                {declare_range("numbers", 60)} SET 'batch.scan.max-task-rows' = '1';
                SELECT MAX(lookup_value('jdbc:postgresql://127.0.0.1:{postgres.port}/postgres?user=test') + 0 * id) FROM numbers"""
            results = [cluster.query_rows(script) for _ in range(6)]
            return results == [["42"]] * 6, "['42'] from each of 6 jobs", results
    finally:
        postgres.stop_processes()


run_check(check_driver_is_found)
