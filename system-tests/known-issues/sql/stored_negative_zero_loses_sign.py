"""trino-1: in Trino's dialect, the text of a file's -0.0 has no sign.

--control has the value -1.0 instead.
"""

from harness.cluster import Cluster
from harness.scenario import run_scenario


def check_text_has_sign(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    path = environment.directory / "readings.csv"
    path.write_text("-1.0\n" if is_control else "-0.0\n")
    script = f"""SET 'sql.dialect' = 'trino';
        CREATE TABLE readings (x DOUBLE) WITH ('connector' = 'filesystem', 'format' = 'csv', 'csv.header' = 'false', 'path' = '{path}');
        SELECT CAST(x AS varchar) FROM readings"""
    expected = [["-1.0E0" if is_control else "-0E0"]]
    if not is_control and cluster.is_refused(script):
        return True, expected, "a refusal"
    rows = cluster.query_rows(script)
    return rows == expected, expected, rows


run_scenario(check_text_has_sign)
