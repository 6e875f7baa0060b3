"""readers-4: a check against misread text files refuses ordinary ones.

The control run replaces the value that triggers each refusal.
"""

from cluster_support import Cluster, format_options, run_scenario


def check_behavior(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    value = "" if is_control else "depot"
    tables = [
        ("readers-4", "csv", "(depot VARCHAR)", [f"depot,location\nHH,{value}\n"]),
        ("retest-7", "csv", "", [f"depot,{'count' if is_control else ''},cents\nHH,1,5\nB,2,6\n"]),
    ]
    refused_ids = []
    for issue_id, file_format, columns, texts in tables:
        path = environment.directory / issue_id
        path.mkdir()
        for index, text in enumerate(texts):
            (path / f"{index:04}.{file_format}").write_text(text)
        options = {"connector": "filesystem", "path": path, "format": file_format} | ({"csv.header": "true"} if file_format == "csv" else {})
        if cluster.is_refused(f"CREATE TABLE t {columns} {format_options(options)}; SELECT COUNT(depot) FROM t"):
            refused_ids.append(issue_id)
    return not refused_ids, "no refused table", str(refused_ids)


run_scenario(check_behavior)
