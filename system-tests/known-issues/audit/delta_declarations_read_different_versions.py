"""A query that declares one Delta table under two names reads two versions of it while a stream job commits.

Each commit adds a charge and an equal payment, so the balance is 0 in every version. The control declares the table once.
"""

import threading

from cluster_support import Cluster, EventDirectory, format_delta_options, read_delta_rows, run_scenario, wait_until

QUERY_COUNT = 60
# The planner lists these files between its two reads, which widens the race.
RATE_FILE_COUNT = 5000


def check_behavior(environment, is_control):
    cluster, events = Cluster(environment, slot_count=8).wait_for_nodes(), EventDirectory(environment)
    options = format_delta_options("ledger")
    cluster.submit_job(f"""SET 'execution.checkpointing.interval' = '500 ms';
        CREATE TABLE events (kind VARCHAR, cents BIGINT) {events.options};
        CREATE TABLE ledger (kind VARCHAR, cents BIGINT) {options};
        INSERT INTO ledger SELECT 'charge', cents FROM events UNION ALL SELECT 'payment', cents FROM events""")
    (environment.directory / "rates").mkdir()
    for index in range(RATE_FILE_COUNT):
        (environment.directory / f"rates/{index}.csv").write_text("depot,rate\n1,1\n")
    is_ending = threading.Event()

    def write_events():
        while not is_ending.wait(0.1):
            events.write_events({"cents": 100})

    thread = threading.Thread(target=write_events, daemon=True)
    thread.start()
    wait_until(lambda: read_delta_rows(environment.directory / "ledger"), "the first commit")
    script = f"""CREATE TABLE ledger {options}; CREATE TABLE same_ledger {options};
        CREATE VIEW charges AS SELECT SUM(cents) AS cents FROM ledger WHERE kind = 'charge';
        CREATE TABLE rates WITH ('connector' = 'filesystem', 'path' = 'rates', 'format' = 'csv', 'csv.header' = 'true');
        CREATE VIEW rate AS SELECT MAX(rate) AS rate FROM rates;
        CREATE VIEW payments AS SELECT SUM(cents) AS cents FROM {'ledger' if is_control else 'same_ledger'} WHERE kind = 'payment';
        SELECT (charges.cents - payments.cents) * rate FROM charges, payments, rate"""
    balances = [int(cluster.query_rows(script)[0][0]) for _ in range(QUERY_COUNT)]
    is_ending.set()
    thread.join()
    wrong_balances = [balance for balance in balances if balance]
    return not wrong_balances, f"balance 0 in {QUERY_COUNT} queries", f"{len(wrong_balances)} other balances: {wrong_balances[:10]}"


run_scenario(check_behavior)
