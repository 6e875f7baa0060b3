"""Usage: python_clients.py PORT TOKEN_FILE. Runs Trino's Python client, SQLAlchemy, pandas and the statements of dbt."""

import datetime
import decimal
import hashlib
import pathlib
import sys
import unittest
import uuid
import zoneinfo

import pandas
import sqlalchemy
import trino

PORT = int(sys.argv[1])
TOKEN = pathlib.Path(sys.argv[2]).read_text().strip()
BERLIN = zoneinfo.ZoneInfo("Europe/Berlin")


def open_connection(**options):
    return trino.dbapi.connect(
        host="127.0.0.1",
        port=PORT,
        user="ada",
        catalog="keelson",
        schema="py",
        timezone=BERLIN.key,
        http_headers={"Authorization": f"Bearer {TOKEN}"},
        **options,
    )


def run_statement(sql, parameters=None):
    return open_connection().cursor().execute(sql, parameters).fetchall()


def run_dbt_statement(sql):
    return run_statement('/* {"app": "dbt", "path": "models/*"} */\n' + sql.replace("@", '"keelson"."py".'))


class ClientTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        run_statement('create schema if not exists "keelson"."py"')

    def test_returns_each_parameter(self):
        values = [
            None,
            True,
            -(2**40),
            float("inf"),
            decimal.Decimal("1.50"),
            "it's ? ${x} \\ 😀",
            b"\x01\xff",
            datetime.date(2024, 1, 2),
            datetime.time(3, 4, 5, 123456),
            datetime.datetime.fromisoformat("2024-01-02 03:04:05.123456"),
            datetime.datetime(2024, 7, 2, 3, 4, 5, tzinfo=BERLIN),
            uuid.UUID(int=10),
            [1, None],
            (1, "a"),
            {"a": [1.5]},
        ]
        sql = "SELECT " + ", ".join("?" * len(values))
        for is_legacy in (False, True):
            cursor = open_connection(legacy_prepared_statements=is_legacy).cursor()
            rows = cursor.execute(sql, values).fetchall()
            self.assertEqual(rows, [values])
            self.assertEqual(rows[0][10].tzinfo, BERLIN)

    def test_reads_intervals_and_descriptions(self):
        self.assertEqual(run_statement("SELECT INTERVAL '1.5' SECOND"), [[datetime.timedelta(seconds=1.5)]])
        columns = open_connection().cursor().describe("SELECT 1 AS a, now()")
        self.assertEqual(
            [(column.name, column.type) for column in columns],
            [("a", "integer"), ("_col1", "timestamp(3) with time zone")],
        )

    def test_reports_user_error_with_position(self):
        with self.assertRaises(trino.exceptions.TrinoUserError) as caught:
            run_statement("SELECT CAST(? AS array(int)),\n  DATE '2020-01-01', missing", [[1]])
        self.assertEqual((caught.exception.error_name, caught.exception.error_location), ("COLUMN_NOT_FOUND", (2, 22)))

    def test_round_trips_data_frame(self):
        engine = sqlalchemy.create_engine(
            f"trino://ada@127.0.0.1:{PORT}/keelson/py", connect_args={"extra_credential": [("token", TOKEN)]}
        )
        frame = pandas.DataFrame(
            {"id": [1, 2], "name": ["a", None], "fee": [0.1, 2.0], "at": pandas.to_datetime(["2024-01-02", None])}
        )
        frame.to_sql("frames", engine, index=False, method="multi")
        frame.to_sql("frames", engine, index=False, if_exists="replace")

        result = pandas.read_sql("SELECT * FROM frames ORDER BY id", engine)
        pandas.testing.assert_frame_equal(result, frame, check_dtype=False)
        table = sqlalchemy.Table("frames", sqlalchemy.MetaData(), autoload_with=engine)
        with engine.connect() as connection:
            query = sqlalchemy.select(table.c.id).where(table.c.fee > 0).order_by(table.c.id).offset(1).limit(5)
            self.assertEqual(connection.execute(query).all(), [(2,)])
        inspector = sqlalchemy.inspect(engine)
        self.assertIn("py", inspector.get_schema_names())
        self.assertIn("frames", inspector.get_table_names())
        self.assertFalse(inspector.has_table("missing"))

    def test_runs_dbt_statements(self):
        self.load_seed()
        self.build_models()
        self.update_incremental_model()
        self.take_snapshots()
        failures = run_dbt_statement("""
            select count(*) as failures, count(*) != 0 as should_warn
            from (select id as unique_field, count(*) as n from @fees where id is not null group by id having count(*) > 1) t
        """)
        self.assertEqual(failures, [[0, False]])
        relations = run_dbt_statement("""
            select t.table_catalog as database, t.table_name as name, t.table_schema as schema, c.comment,
              case when mv.name is not null then 'materialized_view' when t.table_type = 'BASE TABLE' then 'table' else 'view' end
            from "keelson".INFORMATION_SCHEMA.tables t
            join system.metadata.table_comments c on c.schema_name = t.table_schema and c.table_name = t.table_name
            left join (select * from system.metadata.materialized_views where catalog_name = 'keelson') mv
              on mv.schema_name = t.table_schema and mv.name = t.table_name
            where t.table_schema = 'py' and t.table_name like 'fee%' order by 2
        """)
        self.assertEqual(relations, [["keelson", "fee_view", "py", None, "view"], ["keelson", "fees", "py", "x", "table"]])

    def load_seed(self):
        run_dbt_statement("drop table if exists @seed")
        run_dbt_statement('create table @seed ("id" INTEGER, "fee" DOUBLE, "day" DATE)')
        one, two = decimal.Decimal(1), decimal.Decimal(2)
        count = run_statement("insert into seed (id, fee, day) values (?, ?, DATE '2024-01-31'), (?, ?, NULL)", [one, one, two, two])
        self.assertEqual(count, [[2]])

    def build_models(self):
        run_dbt_statement("""
            create or replace view @fee_view security definer as select id, fee, date_add('month', 1, day) as due from @seed
        """)
        run_dbt_statement("create table @fees as (select * from @fee_view where false limit 0)")
        count = run_dbt_statement("create table @fees__dbt_tmp with (partitioned_by = ARRAY['id']) as (select * from @fee_view)")
        self.assertEqual(count, [[2]])
        run_dbt_statement("alter table @fees rename to @fees__dbt_backup")
        run_dbt_statement("alter table @fees__dbt_tmp rename to @fees")
        run_dbt_statement("drop table if exists @fees__dbt_backup")
        run_dbt_statement("comment on table @fees is 'x'")

    def update_incremental_model(self):
        run_dbt_statement("create or replace view @fees__dbt_tmp security definer as select id + 1 as id, fee, due from @fee_view")
        count = run_dbt_statement("""
            merge into @fees as DEST using @fees__dbt_tmp as SOURCE on (SOURCE.id = DEST.id)
            when matched then update set "fee" = SOURCE."fee", "due" = SOURCE."due"
            when not matched then insert ("id", "fee", "due") values (SOURCE."id", SOURCE."fee", SOURCE."due")
        """)
        self.assertEqual(count, [[2]])
        self.assertEqual(run_dbt_statement("delete from @fees where (id) in (select (id) from @fees__dbt_tmp)"), [[2]])
        run_dbt_statement('insert into @fees ("id", "fee", "due") (select "id", "fee", "due" from @fees__dbt_tmp)')
        run_dbt_statement("drop view if exists @fees__dbt_tmp")
        due = datetime.date(2024, 2, 29)
        self.assertEqual(run_statement("select * from fees order by id"), [[1, 1, due], [2, 1, due], [3, 2, None]])

    def take_snapshots(self):
        snapshot = """
            select id, lower(to_hex(md5(to_utf8(concat(coalesce(cast(id as varchar), ''), cast(cast(day as timestamp(6)) as varchar))))))
              as dbt_scd_id, nullif(current_timestamp(6), current_timestamp(6)) as dbt_valid_to
            from @seed
        """
        run_dbt_statement(f"create table @history as ({snapshot} where id = 1)")
        run_dbt_statement(f"""
            merge into @history as DEST using ({snapshot}) as SOURCE on SOURCE.dbt_scd_id = DEST.dbt_scd_id
            when matched and DEST.dbt_valid_to is null then update set dbt_valid_to = current_timestamp(6)
            when not matched and SOURCE.id > 0 then insert ("id", "dbt_scd_id") values (SOURCE.id, SOURCE.dbt_scd_id)
        """)
        self.assertEqual(
            run_statement("select dbt_scd_id, dbt_valid_to <= now() + interval '1' second from history order by id"),
            [[hashlib.md5(b"12024-01-31 00:00:00.000000").hexdigest(), True], [None, None]],
        )


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
