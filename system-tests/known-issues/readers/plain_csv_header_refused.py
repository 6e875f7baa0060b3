"""Plain CSV files are refused with "both ... may be the header" because of an ordinary value in an early row.

--control replaces that value.
"""

from format_support import HEADER_OPTION, declare_table, run_check

# Each entry has the text, the value that triggers the refusal, the control value and the declared columns.
CASES = [
    ("parcel,depot,location,time\nP1,HH,VAN,2027-01-01T10:00:00\nP2,HH,{},2027-01-01T11:00:00\n", "DEPOT", "HUB", "depot VARCHAR"),
    ("name,email,channel\nAnn,a@example.org,{}\nBo,b@example.org,phone\n", "email", "letter", "email VARCHAR"),
    ('"","name","weight"\n"r1","x",{}\n"r2","y",2\n', "NA", "1", ""),
    (",city,rate\nHH,Hamburg,{}\nB,Berlin,0.5\n", "1e-05", "0.1", ""),
    (",city,postcode\nGB,London,{}\nDE,Berlin,10115\n", "SW1A 1AA", "12345", ""),
]


def check_headers(cluster, is_control):
    results = []
    for index, (text, trigger_value, control_value, columns) in enumerate(CASES):
        path = cluster.write_file(f"{index}.csv", text.format(control_value if is_control else trigger_value))
        rows = cluster.fetch_rows(declare_table(path, "csv", columns, HEADER_OPTION), "SELECT * FROM t")
        results.append(rows[:60] if isinstance(rows, str) else len(rows))
    return [2] * len(CASES), results


run_check(check_headers)
