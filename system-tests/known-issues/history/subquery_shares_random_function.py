"""queries-2: outer rows with equal keys share the results of a random Java function below a subquery's aggregate.

--control calls the function above the aggregate.
"""

from cluster_support import Cluster, build_function_jar, run_scenario

SOURCE = """public class UniqueId implements dev.keelson.api.function.ScalarFunction {
  public String evaluate(String prefix) { return prefix + java.util.UUID.randomUUID(); }
}"""


def check_ids_are_distinct(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    value = "unique_id(MAX(name))" if is_control else "MAX(unique_id(name))"
    rows = cluster.query_rows(build_function_jar(environment, cluster, "UniqueId", SOURCE) + f"""
        CREATE FUNCTION unique_id AS 'UniqueId';
        WITH o (k) AS (VALUES 1, 1, 1), c (k, name) AS (VALUES (1, 'a'))
        SELECT COUNT(DISTINCT (SELECT {value} FROM c WHERE c.k = o.k)) FROM o""")
    return int(rows[0][0]) == 3, "3 distinct ids", rows[0][0]


run_scenario(check_ids_are_distinct)
