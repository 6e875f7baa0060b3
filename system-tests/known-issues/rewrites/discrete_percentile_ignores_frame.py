"""PERCENTILE_DISC and APPROX_PERCENTILE ignore the frame of their window.

--control uses MIN, which equals the discrete median of two rows.
"""

from query_support import run_cases

QUERY = """SELECT id, {} OVER (ORDER BY id ROWS 1 PRECEDING)
    FROM (VALUES (1, 10), (2, 20), (3, 30), (4, 40), (5, 50)) t (id, x)"""

run_cases([(QUERY.format(call), QUERY.format("MIN(x)"), ["1,10", "2,10", "3,20", "4,30", "5,40"])
           for call in ("PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY x)", "APPROX_PERCENTILE(x, 0.5)")])
