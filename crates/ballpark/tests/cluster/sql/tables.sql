-- Each paragraph is one load: a table, its flags, and the DuckDB query that makes its rows.
-- Every column but the ids has NULLs, one order is hot, and some lines have no order.

-- lines --shard-key order_id --time-column sold
SELECT i AS id,
       CASE WHEN i % 53 = 0 THEN NULL WHEN i % 10 = 0 THEN 7 ELSE (hash(i, 1) % 41000)::INTEGER END AS order_id,
       CASE WHEN i % 47 > 0 THEN (hash(i, 2) % 520)::INTEGER END AS product_id,
       CASE WHEN i % 43 > 0 THEN TIMESTAMP '1969-06-01' + to_seconds(i * 150) END AS sold,
       CASE WHEN i % 41 > 0 THEN ((hash(i, 3) % 20000)::INTEGER * 0.01 - 20)::DECIMAL(12, 2) END AS price,
       CASE WHEN i % 37 > 0 THEN (hash(i, 4) % 9)::INTEGER END AS quantity,
       CASE WHEN i % 31 > 0 THEN (hash(i, 5) % 100000) / 997 END AS weight,
       CASE WHEN i % 29 > 0 THEN ['air', 'sea', 'road', 'rail and a long way by road'][1 + i % 4] END AS mode,
       CASE WHEN i % 23 > 0 THEN i % 3 = 0 END AS returned
FROM range(300000) r(i)

-- orders --shard-key id --time-column placed
SELECT i AS id,
       CASE WHEN i % 19 > 0 THEN (hash(i, 6) % 900)::INTEGER END AS customer,
       CASE WHEN i % 17 > 0 THEN DATE '1969-06-01' + (i // 80)::INTEGER END AS placed,
       CASE WHEN i % 13 > 0 THEN ((hash(i, 7) % 3000)::INTEGER * 0.0001)::DECIMAL(5, 4) END AS discount,
       CASE WHEN i % 11 > 0 THEN ((hash(i, 8) % 5000)::INTEGER * 0.01)::DECIMAL(8, 2) END AS fee,
       CASE WHEN i % 7 > 0 THEN ['air', 'sea', 'post'][1 + i % 3] END AS mode,
       ((hash(i, 9) % 1000) / 8)::FLOAT AS score,
       9000000000000000000 + i AS large
FROM range(40000) r(i)

-- payments --shard-key order_id
SELECT i AS id, (hash(i, 10) % 45000)::BIGINT AS order_id, (i % 5)::SMALLINT AS method,
       ((hash(i, 11) % 90000)::INTEGER * 0.01)::DECIMAL(10, 2) AS amount
FROM range(100000) r(i)

-- products
SELECT i::INTEGER AS id, 'p' || i AS name, CASE WHEN i % 9 > 0 THEN 'kind ' || i % 6 END AS kind,
       CASE WHEN i % 5 > 0 THEN (i * 0.125)::DECIMAL(7, 3) END AS cost
FROM range(500) r(i)

-- nothing --shard-key id
SELECT i AS id, i::DECIMAL(9, 2) AS value FROM range(0) r(i)

-- unnamed --shard-key id
SELECT i AS id, i::VARCHAR AS value FROM range(0) r(i)

-- visits --shard-key id
SELECT i AS id, CASE WHEN i % 61 > 0 THEN (hash(i, 12) % 400000)::BIGINT END AS line_id, i % 4 AS channel,
       CASE WHEN i % 59 > 0 THEN (hash(i, 13) % 600)::INTEGER END AS seconds
FROM range(700000) r(i)

-- readings --shard-key sensor
SELECT i // 6 AS sensor, (i % 7)::INTEGER AS kind, (i % 3)::INTEGER AS step, kind / step AS ratio,
       1.7e9 + i // 6 * 1.37 + (hash(i, 14) % 1000) / 9973 AS began, began + (hash(i, 15) % 1000) / 9973 AS ended,
       CASE WHEN kind = 1 AND i % 1001 = 1 OR kind = 4 THEN 'NaN'::DOUBLE WHEN kind = 2 THEN '-Infinity'::DOUBLE
            WHEN kind = 3 THEN 'Infinity'::DOUBLE WHEN kind <> 5 THEN i END AS odd,
       CASE WHEN sensor % 10 > 0 THEN 1.5e0 END AS gain,
       CASE WHEN sensor % 10 > 0 THEN 2e0 ELSE 'Infinity'::DOUBLE END AS peak
FROM range(90000) r(i)
