"""connectors-6: Spark reads the non-ASCII partition values of Keelson's output directories as other text. --control uses ASCII values."""

from connector_support import Spark
from service_support import IS_CONTROL, require_success, run_check, support


def check_partition_values(environment):
    spark, cluster = environment.start_server(Spark(environment.directory)), environment.start_cluster()
    cities = ["Le Havre", "Biel/Bienne"] if IS_CONTROL else ["München", "東京"]
    (environment.directory / "job.sql").write_text(
        f"""CREATE TABLE totals PARTITIONED BY (city) {support.format_file_options('totals', 'parquet')}
        AS SELECT * FROM (VALUES (1, '{cities[0]}'), (2, '{cities[1]}')) AS cities (id, city)""", encoding="utf-8")
    require_success(cluster.run_command("run", "job.sql"))
    actual = [row["city"] for row in spark.run_sql(f"SELECT city FROM parquet.`{environment.directory}/totals` ORDER BY id")]
    return actual == cities, cities, actual


run_check(check_partition_values)
