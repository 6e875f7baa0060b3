"""A stream job that appends the final rows of a time-correlated subquery within CASE is refused.

--control omits CASE.
"""

from query_support import IS_CONTROL, Outcome, run_check
from support import declare_monitored_events, format_delta_options


def check_rows(cluster):
    cluster.write_events({"cents": 6, "t": "2024-01-01 00:00:00"}, {"cents": 3, "t": "2024-01-01 00:00:00"},
                         {"cents": 1, "t": "2024-01-02 00:00:00"})
    subquery = "(SELECT MAX(a.cents / b.cents) FROM events b WHERE b.t = a.t)"
    ratio = subquery if IS_CONTROL else f"CASE WHEN a.cents > 0 THEN {subquery} END"
    result = cluster.submit_stream(f"""
        {declare_monitored_events("cents BIGINT, t TIMESTAMP, WATERMARK FOR t AS t - INTERVAL '1' SECOND")}
        CREATE TABLE ratios (ratio BIGINT, t TIMESTAMP) {format_delta_options('ratios')};
        INSERT INTO ratios SELECT {ratio}, a.t FROM events a""")
    expected_rows = ["1", "2"]
    rows = cluster.wait_for_delta_rows("ratios", expected_rows, "ratio") if result.is_successful else str(result)
    yield Outcome("final rows", expected_rows, rows, rows == expected_rows)


run_check(check_rows)
