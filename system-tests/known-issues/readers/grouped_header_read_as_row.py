"""The second line of a grouped CSV header is returned as a row if it has a year, or the first row has no plain number.

--control has names without a year above plain numbers. A refusal that names csv.skip-lines is accepted.
"""

from format_support import HEADER_OPTION, accept_refusal, declare_table, run_check

TEXTS = [",Sales,,Cost\ndepot,2026,2027,total\nHH,1,2,3\n", "Sender,,Receiver,\nname,city,company,town\nAnn,Hamburg,Acme,Berlin\n"]
CONTROL_TEXTS = [",Sales,,Cost\ndepot,previous,current,total\nHH,1,2,3\n"]


def check_grouped_headers(cluster, is_control):
    results = []
    for index, text in enumerate(CONTROL_TEXTS if is_control else TEXTS):
        table = declare_table(cluster.write_file(f"{index}.csv", text), "csv", "", HEADER_OPTION)
        results.append(accept_refusal(cluster.fetch_rows(table, "SELECT COUNT(*) FROM t"), "csv.skip-lines", [["1"]]))
    return [[["1"]]] * len(results), results


run_check(check_grouped_headers)
