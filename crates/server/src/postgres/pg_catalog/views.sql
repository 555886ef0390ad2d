-- As much of PostgreSQL's catalog as clients read in order to list tables and columns. These are views of
-- ballpark_tables and its like. A catalog that is not here is one in which Ballpark has nothing.

CREATE VIEW pg_namespace AS
SELECT 11 AS oid, 'pg_catalog' AS nspname, 10 AS nspowner UNION ALL SELECT oid, name, 10 FROM ballpark_schemas;

CREATE VIEW pg_database AS
SELECT 1 AS oid, 'ballpark' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
       CAST(NULL AS TEXT) AS daticulocale, 'c' AS datlocprovider, true AS datallowconn, false AS datistemplate;

CREATE VIEW pg_class AS
SELECT oid, name AS relname, schema_oid AS relnamespace, kind AS relkind, 10 AS relowner, 0 AS relam,
       CAST(row_count AS DOUBLE) AS reltuples, 0 AS relchecks, 0 AS reltablespace, 0 AS reloftype,
       0 AS reltoastrelid, CASE schema_name WHEN 'pg_temp' THEN 't' ELSE 'p' END AS relpersistence,
       'd' AS relreplident, false AS relhasindex,
       false AS relhasrules, false AS relhastriggers, false AS relrowsecurity, false AS relforcerowsecurity,
       false AS relispartition, CAST(NULL AS TEXT) AS reloptions
FROM ballpark_tables;

CREATE VIEW pg_attribute AS
SELECT table_oid AS attrelid, name AS attname, place AS attnum, type_oid AS atttypid,
       type_modifier AS atttypmod, -1 AS attlen, 0 AS attcollation, key_place > 0 AS attnotnull, false AS atthasdef,
       false AS attisdropped, '' AS attidentity, '' AS attgenerated, 'p' AS attstorage,
       '' AS attcompression, -1 AS attstattarget
FROM ballpark_columns;

CREATE VIEW pg_type AS
SELECT oid, typname, typlen, 11 AS typnamespace, 'b' AS typtype, false AS typnotnull, -1 AS typtypmod,
       0 AS typbasetype, 0 AS typcollation, 0 AS typelem, 0 AS typarray, 0 AS typrelid, ',' AS typdelim,
       CAST(NULL AS TEXT) AS typdefault, prefix || 'in' AS typinput, prefix || 'recv' AS typreceive,
       prefix || 'send' AS typsend
FROM (VALUES (16, 'bool', 1, 'bool'), (19, 'name', 64, 'name'), (20, 'int8', 8, 'int8'), (21, 'int2', 2, 'int2'),
             (23, 'int4', 4, 'int4'), (25, 'text', -1, 'text'), (700, 'float4', 4, 'float4'), (701, 'float8', 8, 'float8'),
             (1082, 'date', 4, 'date_'), (1083, 'time', 8, 'time_'), (1114, 'timestamp', 8, 'timestamp_'),
             (1184, 'timestamptz', 8, 'timestamptz_'), (1186, 'interval', 16, 'interval_'), (1700, 'numeric', -1, 'numeric_'),
             (2950, 'uuid', 16, 'uuid_')) AS t (oid, typname, typlen, prefix);

CREATE VIEW pg_settings AS SELECT * FROM ballpark_settings;

CREATE VIEW pg_tables AS
SELECT schema_name AS schemaname, name AS tablename, 'ballpark' AS tableowner FROM ballpark_tables WHERE kind = 'r';

CREATE VIEW pg_views AS
SELECT schema_name AS schemaname, name AS viewname, 'ballpark' AS viewowner FROM ballpark_tables WHERE kind = 'v';

CREATE VIEW pg_matviews AS
SELECT schemaname, viewname AS matviewname, viewowner AS matviewowner FROM pg_views WHERE false;

-- constraints.rs says which queries are given this one.
CREATE VIEW public.pg_constraint AS
SELECT oid, name || '_pkey' AS conname, schema_oid AS connamespace, 'p' AS contype, oid AS conrelid, 0 AS confrelid,
       0 AS contypid, 0 AS conindid, 0 AS conparentid, false AS condeferrable, false AS condeferred, true AS convalidated
FROM ballpark_tables WHERE oid IN (SELECT table_oid FROM ballpark_columns WHERE key_place = 1);

CREATE VIEW information_schema_schemata AS SELECT 'ballpark' AS catalog_name, name AS schema_name FROM ballpark_schemas;

CREATE VIEW information_schema_tables AS
SELECT 'ballpark' AS table_catalog, schema_name AS table_schema, name AS table_name,
       CASE kind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type
FROM ballpark_tables;

CREATE VIEW information_schema_views AS
SELECT 'ballpark' AS table_catalog, schema_name AS table_schema, name AS table_name, CAST(NULL AS TEXT) AS view_definition
FROM ballpark_tables WHERE kind = 'v';

CREATE VIEW information_schema_columns AS
SELECT 'ballpark' AS table_catalog, schema_name AS table_schema, t.name AS table_name, c.name AS column_name,
       place AS ordinal_position, format_type(type_oid, -1) AS data_type,
       CASE key_place WHEN 0 THEN 'YES' ELSE 'NO' END AS is_nullable,
       CAST(NULL AS TEXT) AS column_default, CAST(NULL AS BIGINT) AS character_maximum_length,
       nullif(type_modifier, -1) / 65536 AS numeric_precision, (nullif(type_modifier, -1) - 4) % 65536 AS numeric_scale
FROM ballpark_columns c JOIN ballpark_tables t ON t.oid = c.table_oid;

CREATE VIEW information_schema_key_column_usage AS
SELECT 'ballpark' AS constraint_catalog, schema_name AS constraint_schema, t.name || '_pkey' AS constraint_name,
       'ballpark' AS table_catalog, schema_name AS table_schema, t.name AS table_name, c.name AS column_name,
       key_place AS ordinal_position, CAST(NULL AS BIGINT) AS position_in_unique_constraint
FROM ballpark_columns c JOIN ballpark_tables t ON t.oid = c.table_oid WHERE key_place > 0;

CREATE VIEW information_schema_table_constraints AS
SELECT constraint_catalog, constraint_schema, constraint_name, table_catalog, table_schema, table_name,
       'PRIMARY KEY' AS constraint_type, 'NO' AS is_deferrable, 'NO' AS initially_deferred
FROM information_schema_key_column_usage WHERE ordinal_position = 1;
