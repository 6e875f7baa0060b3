"""JSON Lines files whose records have the declared columns are refused as envelopes.

--control renames the nested fields and values that equal a column's name.
"""

import json

from format_support import declare_table, run_check


def check_json_rows(cluster, is_control):
    nested_name = "other" if is_control else "amount"
    view_line = json.dumps({"type": "view", "cart": {nested_name: 1}, "page": "x" * 100}) + "\n"
    cluster.write_file("late/a.json", view_line * 10000 + '{"type":"payment","amount":5,"payer":"a"}\n')
    cluster.write_file("large/a.json", json.dumps({"items": [{nested_name: 1}] * 100000, "amount": 5, "payer": "a"}) + "\n")
    for index in range(100):
        record = {"type": "payment", "amount": 5} if index == 1 else {"type": "edit", "changed": [nested_name]}
        cluster.write_file(f"unsampled/{index:03}.json", json.dumps(record) + "\n")
    results = [cluster.fetch_rows(declare_table(path, "json", "amount INT, payer VARCHAR"), "SELECT SUM(amount) FROM t")[:90]
               for path in ("late", "large", "unsampled")]
    return [[["5"]]] * 3, results


run_check(check_json_rows)
