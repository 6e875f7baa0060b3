"""readers-3, readers-4, readers-5: a check against misread text files refuses ordinary ones.

The control run replaces the value that triggers each refusal.
"""

from cluster_support import Cluster, format_options, run_scenario


def check_behavior(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    value = "" if is_control else "depot"
    other_event = f'{{"op":"edit","changed":["{value}"]}}\n'
    tables = [
        ("readers-3", "json", "(depot VARCHAR, note VARCHAR)", [other_event, '{"depot":"HH"}\n'] + [other_event] * 4000),
        ("readers-4", "csv", "(depot VARCHAR)", [f"depot,location\nHH,{value}\n"]),
        ("readers-5", "csv", "", ["depot,\n" + "HH,\n" * 99 + f"HH,{value}\n"]),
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
