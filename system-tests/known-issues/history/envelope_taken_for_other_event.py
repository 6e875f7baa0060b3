"""formats-3, formats-6: a title or an envelope is misread if it has the form of an ordinary file.

In the control run, the files have no title and no envelope.
"""

from cluster_support import Cluster, format_options, run_scenario


def check_behavior(environment, is_control):
    cluster = Cluster(environment).wait_for_nodes()
    texts_by_format = {
        "csv": [("" if is_control else "depot,Hamburg\n") + "depot,note\nHH,late\nB,early\n"],
        "json": ['{"depot":"HH"}\n', '{"depot":"B"}\n' if is_control else '{"op":"c","after":{"depot":"B"}}\n'],
    }
    counts = []
    for file_format, texts in texts_by_format.items():
        path = environment.directory / file_format
        path.mkdir()
        for index, text in enumerate(texts):
            (path / f"{index}.{file_format}").write_text(text)
        options = {"connector": "filesystem", "path": path, "format": file_format} | ({"csv.header": "true"} if file_format == "csv" else {})
        counts.append(int(cluster.query_rows(f"CREATE TABLE t (depot VARCHAR) {format_options(options)}; SELECT COUNT(depot) FROM t")[0][0]))
    return counts == [2, 2], "2 depots in each table", str(counts)


run_scenario(check_behavior)
