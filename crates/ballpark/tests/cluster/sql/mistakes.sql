-- error: did you mean l.price?
SELECT SUM(l.prise) FROM lines l;

-- error: (line 1, column 12)
SELECT SUM(prise) FROM lines;
SELECT 1 + FROM FROM lines;

-- error: did you mean lines?
SELECT COUNT(*) FROM line;

-- error: take numbers
SELECT AVG(mode) FROM lines;

-- error: exactly one
SELECT 1; SELECT 2;

-- error: nothing else
COPY lines TO 'lines.csv';
SET datafusion.execution.batch_size = 1;
INSERT INTO products VALUES (1, 'a', 'b', 1);
EXPLAIN COPY lines TO 'lines.csv';

-- error
CREATE EXTERNAL TABLE secrets (line VARCHAR) STORED AS CSV LOCATION '/etc/passwd';
CREATE TABLE copied AS SELECT * FROM lines;
SELECT * INTO copied FROM lines;
SELECT * FROM '/etc/passwd';
SELECT * FROM read_csv('/etc/passwd');
SELECT APPROX_DISTINCT(id) FROM lines;
SELECT mode, price FROM lines GROUP BY mode;

-- error: one inside another
SELECT COALESCE(COALESCE(COALESCE(COALESCE(COALESCE(COALESCE(COALESCE(COALESCE(COALESCE(COALESCE(COALESCE(id, 1), 1), 1), 1), 1), 1), 1), 1), 1), 1), 1) FROM lines;

-- error: ROW_NUMBER
SELECT DISTINCT ON (mode) mode, id FROM lines ORDER BY mode, id;

-- error: nested too deeply
SELECT abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(price)))))))))))))))))))))))))))))) FROM lines;
SELECT CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(CAST(id id AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) AS INT) FROM lines;
SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT 1)))))))))))))))))))))))))))))) FROM lines;
