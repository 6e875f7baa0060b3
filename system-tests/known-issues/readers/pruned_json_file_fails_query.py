"""A query of one JSON partition fails with INPUT_CHANGED while a file of a pruned partition grows.

--control does not append to that file.
"""

import collections
import threading

from format_support import declare_table, run_check

QUERY_COUNT = 40


def check_pruned_partition(cluster, is_control):
    growing_path = cluster.work_directory / cluster.write_file("events/depot=B/a.json", '{"id":1}\n')
    for index in range(200):
        cluster.write_file(f"events/depot=HH/{index}.json", '{"id":2}\n')
    is_finished = threading.Event()

    def append_events():
        with growing_path.open("ab", buffering=0) as file:
            while not is_control and not is_finished.wait(0.005):
                file.write(b'{"id":1}\n')

    threading.Thread(target=append_events, daemon=True).start()
    table = declare_table("events", "json", "id INT, depot VARCHAR")
    results = [cluster.fetch_rows(table, "SELECT SUM(id) FROM t WHERE depot = 'HH'") for _ in range(QUERY_COUNT)]
    is_finished.set()
    return {"[['400']]": QUERY_COUNT}, dict(collections.Counter(str(result).partition(";")[0] for result in results))


run_check(check_pruned_partition)
