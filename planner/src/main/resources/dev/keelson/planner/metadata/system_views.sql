-- The views of the catalog "system"; see SystemViews. Those in "jdbc" have the columns of java.sql.DatabaseMetaData.

CREATE VIEW system.jdbc.catalogs AS
SELECT DISTINCT catalog_name AS table_cat FROM system.information_schema.schemata;

CREATE VIEW system.jdbc.schemas AS
SELECT schema_name AS table_schem, catalog_name AS table_catalog FROM system.information_schema.schemata;

CREATE VIEW system.jdbc.table_types AS
SELECT * FROM (VALUES ('TABLE'), ('VIEW')) AS types (table_type);

CREATE VIEW system.jdbc.tables AS
SELECT table_catalog AS table_cat, table_schema AS table_schem, table_name, IF(table_type = 'VIEW', 'VIEW', 'TABLE') AS table_type,
  comment AS remarks, CAST(NULL AS VARCHAR) AS type_cat, CAST(NULL AS VARCHAR) AS type_schem, CAST(NULL AS VARCHAR) AS type_name,
  CAST(NULL AS VARCHAR) AS self_referencing_col_name, CAST(NULL AS VARCHAR) AS ref_generation
FROM system.information_schema.tables;

CREATE VIEW system.jdbc.types AS
SELECT type_name, CAST(code AS BIGINT) AS data_type, CAST(size AS BIGINT) AS precision, CAST(NULL AS VARCHAR) AS literal_prefix,
  CAST(NULL AS VARCHAR) AS literal_suffix, CAST(NULL AS VARCHAR) AS create_params, CAST(1 AS BIGINT) AS nullable,
  type_name = 'varchar' AS case_sensitive, CAST(3 AS BIGINT) AS searchable, FALSE AS unsigned_attribute, FALSE AS fixed_prec_scale,
  FALSE AS auto_increment, CAST(NULL AS VARCHAR) AS local_type_name, CAST(0 AS BIGINT) AS minimum_scale,
  CAST(IF(type_name = 'decimal', size, 0) AS BIGINT) AS maximum_scale, CAST(NULL AS BIGINT) AS sql_data_type,
  CAST(NULL AS BIGINT) AS sql_datetime_sub, CAST(radix AS BIGINT) AS num_prec_radix
FROM (VALUES ('boolean', 16, NULL, NULL), ('tinyint', -6, 3, 10), ('smallint', 5, 5, 10), ('integer', 4, 10, 10), ('bigint', -5, 19, 10),
  ('real', 7, 24, 2), ('double', 8, 53, 2), ('decimal', 3, 38, 10), ('varchar', 12, 2147483647, NULL), ('varbinary', -3, 2147483647, NULL),
  ('date', 91, 14, NULL), ('time', 92, 15, NULL), ('timestamp', 93, 29, NULL), ('timestamp with time zone', 2014, 62, NULL),
  ('interval day to second', 2000, NULL, NULL), ('interval year to month', 2000, NULL, NULL), ('array', 2003, NULL, NULL),
  ('map', 2000, NULL, NULL), ('row', 2000, NULL, NULL)) AS types (type_name, code, size, radix);

CREATE VIEW system.jdbc.columns AS
SELECT table_catalog AS table_cat, table_schema AS table_schem, table_name, column_name, t.data_type, c.data_type AS type_name,
  COALESCE(CAST(REGEXP_EXTRACT(c.data_type, '^(?:decimal|varchar|varbinary)\((\d+)', 1) AS BIGINT), t.precision) AS column_size,
  CAST(0 AS BIGINT) AS buffer_length,
  CAST(REGEXP_EXTRACT(c.data_type, '^(?:decimal\(\d+,|time\(|timestamp\()(\d+)', 1) AS BIGINT) AS decimal_digits, t.num_prec_radix,
  CAST(IF(is_nullable = 'YES', 1, 0) AS BIGINT) AS nullable, comment AS remarks, column_default AS column_def, t.sql_data_type,
  t.sql_datetime_sub, IF(t.type_name IN ('varchar', 'varbinary'), t.precision, NULL) AS char_octet_length, ordinal_position, is_nullable,
  CAST(NULL AS VARCHAR) AS scope_catalog, CAST(NULL AS VARCHAR) AS scope_schema, CAST(NULL AS VARCHAR) AS scope_table,
  CAST(NULL AS BIGINT) AS source_data_type, '' AS is_autoincrement, '' AS is_generatedcolumn
FROM system.information_schema.columns AS c JOIN system.jdbc.types AS t ON t.type_name = REGEXP_REPLACE(c.data_type, '\(.*\)', '', 's');

CREATE VIEW system.metadata.catalogs AS
SELECT DISTINCT catalog_name, catalog_name AS connector_id, catalog_name AS connector_name FROM system.information_schema.schemata;

CREATE VIEW system.metadata.table_comments AS
SELECT table_catalog AS catalog_name, table_schema AS schema_name, table_name, comment FROM system.information_schema.tables;

CREATE VIEW system.metadata.materialized_views AS
SELECT table_catalog AS catalog_name, table_schema AS schema_name, table_name AS name, comment
FROM system.information_schema.tables WHERE table_type = 'MATERIALIZED VIEW';

-- Keelson has none of the following objects.

CREATE VIEW system.jdbc.procedures AS
SELECT CAST(NULL AS VARCHAR) AS procedure_cat, CAST(NULL AS VARCHAR) AS procedure_schem, CAST(NULL AS VARCHAR) AS procedure_name,
  CAST(NULL AS VARCHAR) AS remarks, CAST(NULL AS BIGINT) AS procedure_type, CAST(NULL AS VARCHAR) AS specific_name
WHERE FALSE;

CREATE VIEW system.jdbc.procedure_columns AS
SELECT CAST(NULL AS VARCHAR) AS procedure_cat, CAST(NULL AS VARCHAR) AS procedure_schem, CAST(NULL AS VARCHAR) AS procedure_name,
  CAST(NULL AS VARCHAR) AS column_name, CAST(NULL AS BIGINT) AS column_type, CAST(NULL AS BIGINT) AS data_type,
  CAST(NULL AS VARCHAR) AS type_name, CAST(NULL AS BIGINT) AS precision, CAST(NULL AS BIGINT) AS length,
  CAST(NULL AS BIGINT) AS scale, CAST(NULL AS BIGINT) AS radix, CAST(NULL AS BIGINT) AS nullable,
  CAST(NULL AS VARCHAR) AS remarks, CAST(NULL AS VARCHAR) AS column_def, CAST(NULL AS BIGINT) AS sql_data_type,
  CAST(NULL AS BIGINT) AS sql_datetime_sub, CAST(NULL AS BIGINT) AS char_octet_length, CAST(NULL AS BIGINT) AS ordinal_position,
  CAST(NULL AS VARCHAR) AS is_nullable, CAST(NULL AS VARCHAR) AS specific_name
WHERE FALSE;

CREATE VIEW system.jdbc.udts AS
SELECT CAST(NULL AS VARCHAR) AS type_cat, CAST(NULL AS VARCHAR) AS type_schem, CAST(NULL AS VARCHAR) AS type_name,
  CAST(NULL AS VARCHAR) AS class_name, CAST(NULL AS BIGINT) AS data_type, CAST(NULL AS VARCHAR) AS remarks,
  CAST(NULL AS BIGINT) AS base_type
WHERE FALSE;

CREATE VIEW system.jdbc.super_types AS
SELECT CAST(NULL AS VARCHAR) AS type_cat, CAST(NULL AS VARCHAR) AS type_schem, CAST(NULL AS VARCHAR) AS type_name,
  CAST(NULL AS VARCHAR) AS supertype_cat, CAST(NULL AS VARCHAR) AS supertype_schem, CAST(NULL AS VARCHAR) AS supertype_name
WHERE FALSE;

CREATE VIEW system.jdbc.super_tables AS
SELECT CAST(NULL AS VARCHAR) AS table_cat, CAST(NULL AS VARCHAR) AS table_schem, CAST(NULL AS VARCHAR) AS table_name,
  CAST(NULL AS VARCHAR) AS supertable_name
WHERE FALSE;

CREATE VIEW system.jdbc.attributes AS
SELECT CAST(NULL AS VARCHAR) AS type_cat, CAST(NULL AS VARCHAR) AS type_schem, CAST(NULL AS VARCHAR) AS type_name,
  CAST(NULL AS VARCHAR) AS attr_name, CAST(NULL AS BIGINT) AS data_type, CAST(NULL AS VARCHAR) AS attr_type_name,
  CAST(NULL AS BIGINT) AS attr_size, CAST(NULL AS BIGINT) AS decimal_digits, CAST(NULL AS BIGINT) AS num_prec_radix,
  CAST(NULL AS BIGINT) AS nullable, CAST(NULL AS VARCHAR) AS remarks, CAST(NULL AS VARCHAR) AS attr_def,
  CAST(NULL AS BIGINT) AS sql_data_type, CAST(NULL AS BIGINT) AS sql_datetime_sub, CAST(NULL AS BIGINT) AS char_octet_length,
  CAST(NULL AS BIGINT) AS ordinal_position, CAST(NULL AS VARCHAR) AS is_nullable, CAST(NULL AS VARCHAR) AS scope_catalog,
  CAST(NULL AS VARCHAR) AS scope_schema, CAST(NULL AS VARCHAR) AS scope_table, CAST(NULL AS BIGINT) AS source_data_type
WHERE FALSE;

CREATE VIEW system.jdbc.pseudo_columns AS
SELECT CAST(NULL AS VARCHAR) AS table_cat, CAST(NULL AS VARCHAR) AS table_schem, CAST(NULL AS VARCHAR) AS table_name,
  CAST(NULL AS VARCHAR) AS column_name, CAST(NULL AS BIGINT) AS data_type, CAST(NULL AS BIGINT) AS column_size,
  CAST(NULL AS BIGINT) AS decimal_digits, CAST(NULL AS BIGINT) AS num_prec_radix, CAST(NULL AS VARCHAR) AS column_usage,
  CAST(NULL AS VARCHAR) AS remarks, CAST(NULL AS BIGINT) AS char_octet_length, CAST(NULL AS VARCHAR) AS is_nullable
WHERE FALSE;
