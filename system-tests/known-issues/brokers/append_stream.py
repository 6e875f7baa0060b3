"""A stream job that appends consecutive ids to one PostgreSQL table."""

from cluster_support import EventDirectory, HarnessError, TERMINAL_STATES, describe_job, poll_until


class AppendStream:
    def __init__(self, environment, cluster, postgres, table_name, first_id=1):
        self.cluster, self.postgres, self.table_name, self.next_id = cluster, postgres, table_name, first_id
        self.events = EventDirectory(environment, f"{table_name}-events")
        self.job_id = cluster.submit_job(f"""CREATE TABLE events (id BIGINT) {self.events.options};
            CREATE TABLE sink (id BIGINT) {postgres.format_options(table_name)}; INSERT INTO sink SELECT id FROM events""",
                                         options={"parallelism.default": "1", "execution.checkpointing.interval": "200 ms"})

    def get_job(self):
        return self.cluster.get_job(self.job_id)

    def has_last_row(self):
        return bool(self.postgres.run_sql(f"SELECT 1 FROM {self.table_name} WHERE id = {self.next_id - 1}"))

    def try_append_rows(self, row_count, timeout_seconds=40):
        """Returns False if the job ends or does not commit the rows within timeout_seconds."""
        self.events.write_events(*({"id": self.next_id + index} for index in range(row_count)))
        self.next_id += row_count
        poll_until(lambda: self.has_last_row() or self.get_job()["state"] in TERMINAL_STATES, timeout_seconds)
        return self.has_last_row()

    def append_rows(self, row_count):
        if not self.try_append_rows(row_count):
            raise HarnessError(f"no commit to {self.table_name}: {describe_job(self.get_job())}")

    def dump_rows(self):
        with self.postgres.open_connection() as connection:
            connection.execute("SET synchronize_seqscans = off")  # As in pg_dump.
            with connection.cursor().copy(f"COPY (TABLE {self.table_name}) TO STDOUT") as copy:
                return b"".join(map(bytes, copy))

    def restore_rows(self, dump):
        with self.postgres.open_connection() as connection, connection.transaction():
            connection.execute(f"TRUNCATE {self.table_name}")
            with connection.cursor().copy(f"COPY {self.table_name} FROM STDIN") as copy:
                copy.write(dump)
