-- As much of PostgreSQL's catalog as clients read in order to list tables and columns. These are views of
-- ballpark_tables and ballpark_columns. A catalog that is not here is one in which Ballpark has nothing.

CREATE VIEW pg_namespace AS
SELECT * FROM (VALUES (11, 'pg_catalog', 10), (2200, 'public', 10)) AS n (oid, nspname, nspowner);

CREATE VIEW pg_database AS
SELECT 1 AS oid, 'ballpark' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
       CAST(NULL AS TEXT) AS daticulocale, 'c' AS datlocprovider, true AS datallowconn, false AS datistemplate;

CREATE VIEW pg_class AS
SELECT oid, name AS relname, 2200 AS relnamespace, 'r' AS relkind, 10 AS relowner, 0 AS relam,
       CAST(row_count AS DOUBLE) AS reltuples, 0 AS relchecks, 0 AS reltablespace, 0 AS reloftype,
       0 AS reltoastrelid, 'p' AS relpersistence, 'd' AS relreplident, false AS relhasindex,
       false AS relhasrules, false AS relhastriggers, false AS relrowsecurity, false AS relforcerowsecurity,
       false AS relispartition
FROM ballpark_tables;

CREATE VIEW pg_attribute AS
SELECT table_oid AS attrelid, name AS attname, place AS attnum, type_oid AS atttypid,
       type_modifier AS atttypmod, -1 AS attlen, 0 AS attcollation, false AS attnotnull, false AS atthasdef,
       false AS attisdropped, '' AS attidentity, '' AS attgenerated, 'p' AS attstorage,
       '' AS attcompression, -1 AS attstattarget
FROM ballpark_columns;

CREATE VIEW pg_type AS
SELECT oid, typname, 11 AS typnamespace, 'b' AS typtype, false AS typnotnull, -1 AS typtypmod,
       0 AS typbasetype, 0 AS typcollation, 0 AS typelem, 0 AS typarray, ',' AS typdelim
FROM (VALUES (16, 'bool'), (20, 'int8'), (21, 'int2'), (23, 'int4'), (25, 'text'), (700, 'float4'),
             (701, 'float8'), (1082, 'date'), (1114, 'timestamp'), (1700, 'numeric')) AS t (oid, typname);

CREATE VIEW pg_tables AS
SELECT 'public' AS schemaname, name AS tablename, 'ballpark' AS tableowner FROM ballpark_tables;

-- Empty, but outer joins name their columns.
CREATE VIEW pg_am AS SELECT 0 AS oid, '' AS amname WHERE false;
CREATE VIEW pg_index AS SELECT 0 AS indexrelid, 0 AS indrelid WHERE false;
CREATE VIEW pg_attrdef AS SELECT 0 AS adrelid, 0 AS adnum, '' AS adbin WHERE false;
CREATE VIEW pg_description AS SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description WHERE false;

CREATE VIEW information_schema_schemata AS SELECT 'ballpark' AS catalog_name, 'public' AS schema_name;

CREATE VIEW information_schema_tables AS
SELECT 'ballpark' AS table_catalog, 'public' AS table_schema, name AS table_name, 'BASE TABLE' AS table_type
FROM ballpark_tables;

CREATE VIEW information_schema_columns AS
SELECT 'ballpark' AS table_catalog, 'public' AS table_schema, t.name AS table_name, c.name AS column_name,
       place AS ordinal_position, format_type(type_oid, -1) AS data_type, 'YES' AS is_nullable,
       CAST(NULL AS TEXT) AS column_default,
       nullif(type_modifier, -1) / 65536 AS numeric_precision, (nullif(type_modifier, -1) - 4) % 65536 AS numeric_scale
FROM ballpark_columns c JOIN ballpark_tables t ON t.oid = c.table_oid;
