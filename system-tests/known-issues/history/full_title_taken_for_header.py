"""readers-9: a title that fills every field becomes the inferred header of a CSV file of words.

In the control run, the file has no title. A refusal counts as correct.
"""

from cluster_support import Cluster, format_options, run_scenario


def check_behavior(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    path = environment.directory / "1.csv"
    path.write_text(("" if is_control else "Report,January,Final\n") + "name,city,company\nAnn,Hamburg,Acme\n")
    options = {"connector": "filesystem", "path": path, "format": "csv", "csv.header": "true"}
    script = f"CREATE TABLE t {format_options(options)}; SELECT COUNT(*) FROM t"
    if cluster.is_refused(script):
        return True, "1 row or a refusal", "a refusal"
    row_count = int(cluster.query_rows(script)[0][0])
    return row_count == 1, "1 row or a refusal", f"{row_count} rows"


run_scenario(check_behavior)
