-- As much of PostgreSQL's catalog as clients read in order to list tables and columns. These are views of
-- ballpark_tables and its like. A catalog that is not here is one in which Ballpark has nothing.

CREATE VIEW pg_namespace AS
SELECT * FROM (VALUES (11, 'pg_catalog', 10), (2200, 'public', 10)) AS n (oid, nspname, nspowner);

CREATE VIEW pg_database AS
SELECT 1 AS oid, 'ballpark' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
       CAST(NULL AS TEXT) AS daticulocale, 'c' AS datlocprovider, true AS datallowconn, false AS datistemplate;

CREATE VIEW pg_class AS
SELECT oid, name AS relname, 2200 AS relnamespace, kind AS relkind, 10 AS relowner, 0 AS relam,
       CAST(row_count AS DOUBLE) AS reltuples, 0 AS relchecks, 0 AS reltablespace, 0 AS reloftype,
       0 AS reltoastrelid, 'p' AS relpersistence, 'd' AS relreplident, false AS relhasindex,
       false AS relhasrules, false AS relhastriggers, false AS relrowsecurity, false AS relforcerowsecurity,
       false AS relispartition, CAST(NULL AS TEXT) AS reloptions
FROM ballpark_tables;

CREATE VIEW pg_attribute AS
SELECT table_oid AS attrelid, name AS attname, place AS attnum, type_oid AS atttypid,
       type_modifier AS atttypmod, -1 AS attlen, 0 AS attcollation, false AS attnotnull, false AS atthasdef,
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
SELECT 'public' AS schemaname, name AS tablename, 'ballpark' AS tableowner FROM ballpark_tables WHERE kind = 'r';

CREATE VIEW pg_views AS
SELECT 'public' AS schemaname, name AS viewname, 'ballpark' AS viewowner FROM ballpark_tables WHERE kind = 'v';

CREATE VIEW information_schema_schemata AS SELECT 'ballpark' AS catalog_name, 'public' AS schema_name;

CREATE VIEW information_schema_tables AS
SELECT 'ballpark' AS table_catalog, 'public' AS table_schema, name AS table_name,
       CASE kind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type
FROM ballpark_tables;

CREATE VIEW information_schema_views AS
SELECT 'ballpark' AS table_catalog, 'public' AS table_schema, name AS table_name, CAST(NULL AS TEXT) AS view_definition
FROM ballpark_tables WHERE kind = 'v';

CREATE VIEW information_schema_columns AS
SELECT 'ballpark' AS table_catalog, 'public' AS table_schema, t.name AS table_name, c.name AS column_name,
       place AS ordinal_position, format_type(type_oid, -1) AS data_type, 'YES' AS is_nullable,
       CAST(NULL AS TEXT) AS column_default,
       nullif(type_modifier, -1) / 65536 AS numeric_precision, (nullif(type_modifier, -1) - 4) % 65536 AS numeric_scale
FROM ballpark_columns c JOIN ballpark_tables t ON t.oid = c.table_oid;
