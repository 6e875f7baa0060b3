"""A master with the default 2 GB refuses a result with one array whose text has 9 MB. --control has a third of the elements."""

from client_support import declare_range, run_check, start_cluster


def check_array_is_readable(is_control):
    element_count = 1_030_000 if is_control else 3_100_000
    with start_cluster(master_memory="2g", worker_memory="2g", slot_count=2) as cluster:
        result = cluster.run_sql(f"{declare_range('numbers', element_count)} SELECT ARRAY_AGG(id % 10) FROM numbers")
        actual_count = sum(map(str.isdigit, result.stdout))
        return actual_count == element_count, f"{element_count} elements", f"{actual_count} elements, {result}"


run_check(check_array_is_readable)
