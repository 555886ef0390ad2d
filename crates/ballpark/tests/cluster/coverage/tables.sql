-- After the macros, each paragraph is a table: its name, the flags of its load and how many loads it takes, in turn or
-- at once, then a DuckDB query for the rows of load number $load. Nothing here depends on DuckDB's random().
-- After semicolons may come a projection, which is created after the first load, and corrections, which follow the last.

-- Macros
CREATE MACRO uniform(i, salt) AS ((hash(hash(i * 101 + salt)) >> 11) + 0.5) / 9007199254740992.0::DOUBLE;
CREATE MACRO pick(i, salt, n) AS floor(uniform(i, salt) * n)::INTEGER;
CREATE MACRO normal(i, salt) AS sqrt(-2 * ln(uniform(i, salt))) * cos(2 * pi() * uniform(i, salt + 50));
CREATE MACRO pareto(i, salt, shape) AS pow(uniform(i, salt), -1 / shape);
CREATE MACRO zipf(i, salt, n) AS floor(pow(n + 1, uniform(i, salt)))::INTEGER;

-- skewed --shard-key id
SELECT i AS id, zipf(i, 0, 40) AS g, zipf(i, 1, 20000) AS rare, pick(i, 2, 400) AS alike, uniform(i, 3) AS u,
  100 + 20 * normal(i, 4) AS bell, exp(normal(i, 5)) AS price, exp(2 * normal(i, 6)) AS wild,
  pareto(i, 7, 1.1) AS pareto11, pareto(i, 8, 1.5) AS pareto15, pareto(i, 9, 2.5) AS pareto25,
  10 - pareto(i, 10, 1.5) AS loss, pareto(i, 11, 1.5) - pareto(i, 12, 1.5) AS swing, normal(i, 13) + 0.001 AS noise,
  IF(uniform(i, 14) < 0.0001, 1e6, 5) AS few_errors, IF(uniform(i, 15) < 0.004, 1e6, 5) AS many_errors,
  IF(uniform(i, 16) < 0.008, exp(3 * normal(i, 17) + 8), 5) AS mixed_errors,
  IF(uniform(i, 18) < 0.002, 1e5, 100 + normal(i, 19)) AS noisy_errors,
  IF(uniform(i, 20) < 0.015, 1000, 100 + normal(i, 21)) AS common_errors,
  1 + zipf(i, 22, 5) AS stars, pick(i, 23, 20000) AS tariff
FROM range(300000) r(i)

-- clustered --shard-key id
SELECT i // 10 AS id, zipf(i // 10, 0, 40) AS g, IF(uniform(i // 10, 1) < 0.015, 1000, 100) + normal(i, 2) AS amount
FROM range(600000) r(i)

-- unalike --shard-key id
SELECT i AS id, g, IF(g > 20, 'parcel', 'freight') AS mode, pick(i, 1, 100) AS depot, pick(i, 2, 1000) AS lane,
  IF(g <= 20 OR uniform(i, 3) < 0.004, 500 + 1000 * uniform(i, 4), 1 + normal(i, 5) / 5) AS amount,
  IF(g <> 7 OR uniform(i, 6) < 0.001, 500 + 1000 * uniform(i, 7), 1 + normal(i, 8) / 5) AS fee,
  IF(g <= 20 OR uniform(i, 9) < 0.005, uniform(i, 10), 1 + normal(i, 11) / 1000) AS punctuality
FROM (SELECT i, zipf(i, 0, 40) AS g FROM range(320000) r(i))

-- spiky --shard-key id
SELECT i AS id, zipf(i, 0, 40) AS g, pick(i, 1, 1000) AS lane, normal(i, 2) AS noise, uniform(i, 3) AS u, 100 + 20 * normal(i, 4) AS bell,
  IF(uniform(i, 5) < 0.02, 1000, 1 + uniform(i, 6)) AS price, IF(uniform(i, 7) < 0.012, 1000, 1 + uniform(i, 8)) AS quantity,
  CASE WHEN uniform(i, 9) < 0.05 THEN 0 WHEN uniform(i, 10) < 0.0001 THEN 0.01 ELSE 20 + 20 * uniform(i, 11) END AS hours,
  IF(uniform(i, 12) < 0.0001, 9.5, 4 * uniform(i, 13)) AS growth,
  1000 * uniform(i, 14) AS opened, opened + IF(uniform(i, 15) < 0.0001, 0.01, 20 + 20 * uniform(i, 16)) AS closed,
  IF(uniform(i, 17) < 0.0001, -1, pick(i, 18, 20000)) AS tariff, IF(uniform(i, 19) < 0.002, 77, pick(i, 18, 20000)) AS busy_tariff
FROM range(320000) r(i)

-- deals --shard-key id
SELECT i AS id, zipf(i, 0, 40) AS g, (1000 + 4000 * uniform(i, 1))::INTEGER AS cost,
  IF(uniform(i, 2) < 0.0003, 1000, cost + 20 + 5 * normal(i, 3))::INTEGER AS revenue,
  DATE '2024-01-01' + pick(i, 4, 1000) AS sent, IF(uniform(i, 5) < 0.0003, DATE '2026-10-01', sent + pick(i, 6, 5)) AS paid,
  sent::TIMESTAMP AS sent_at, paid + INTERVAL 1 HOUR AS paid_at
FROM range(330000) r(i)

-- narrow --shard-key id
SELECT i AS id, g, IF(uniform(i, 1) < 0.002, 2400, 25 * g + normal(i, 2) / 5) AS amount
FROM (SELECT i, pick(i, 0, 40) AS g FROM range(320000) r(i))

-- sly --shard-key id
SELECT i AS id, g, uniform(i, 1) AS u, 100 + 20 * normal(i, 2) AS bell,
  IF(uniform(i, 3) < 0.0001, 1.5707, uniform(i, 4)) AS angle, IF(uniform(i, 5) < 0.0001, 1000000, 90 + pick(i, 6, 20))::VARCHAR AS figure,
  repeat('x', IF(uniform(i, 7) < 0.0001, 50000, 10 + pick(i, 8, 10))) AS note,
  1000 * uniform(i, 9) AS opened, opened + IF(uniform(i, 10) < 0.00002, 1e-6, 20 + 20 * uniform(i, 11)) AS closed,
  pick(i, 12, 100000000) AS began, began + IF(uniform(i, 13) < 0.00002, 1, 20000000 + pick(i, 14, 20000000)) AS ended,
  g = 30 AND uniform(i, 15) < 0.002 AS is_fined, IF(g = 30 AND uniform(i, 16) < 0.002, 0.01, 20 + 20 * uniform(i, 17)) AS hours,
  (1000 + 4000 * uniform(i, 18))::INTEGER AS cost, IF(g = 30 AND uniform(i, 19) < 0.002, 1000, cost + 200 + 5 * normal(i, 20))::INTEGER AS revenue,
  IF(uniform(i, 21) < 0.005, 165, 100 + 10 * normal(i, 22)) AS fare, IF(g = 30 AND uniform(i, 23) < 0.005, 165, fare + 1) + normal(i, 24) / 10 AS billed
FROM (SELECT i, pick(i, 0, 100) AS g FROM range(320000) r(i))

-- restless --shard-key id
SELECT id, g, pick(i, 2, 1000) AS lane, lane // 2 AS region, 100 + IF(id < 0, 30, 1) * normal(i, 3) AS amount
FROM (SELECT i, pick(i, 0, 2) AS g, IF(uniform(i, 1) < 0.2, -1 - g, i) AS id FROM range(1000000) r(i))

-- restless_apart --shard-key id
SELECT id, g, 1000 * g + 100 + IF(id < 0, 30, 1) * normal(i, 3) AS amount,
  IF(uniform(i, 4) < IF(id < 0, 0.5, 0.005), 'late', 'on time') AS status, uniform(i, 5) AS u, IF(id < 0, 200, 100) + normal(i, 6) AS rate,
  100 + IF(id < 0, 0, 40) * normal(i, 7) AS cost, cost + 10 + IF(id < 0, 30, 1) * normal(i, 8) AS revenue
FROM (SELECT i, pick(i, 0, 2) AS g, IF(uniform(i, 1) < 0.2, -1 - g, i) AS id FROM range(1000000) r(i))

-- chartered --shard-key id
SELECT i AS id, IF(i % 8000 = 0, 1e7, 100 + 20 * normal(i, 1)) AS revenue, IF(i % 8000 = 0 OR i % 100000 = 1, 77, 100 + pick(i, 2, 19000)) AS tariff,
  (i - 1) % 100 AS g
FROM range(320000) r(i)

-- raced --shard-key id --time-column day, loads at once: 16
SELECT IF(i < 120, -1 - i % 40, $load * 1000000 + i) AS id, DATE '2026-01-01' AS day, IF(i < 8120, i % 40, NULL) AS g,
  IF(i < 120, 1, uniform($load * 1000000 + i, 1)) AS amount
FROM range(450000) r(i)

-- raced_thinly --shard-key id --time-column day, loads at once: 30
SELECT IF(i < 40, -1 - i, $load * 1000000 + i) AS id, DATE '2026-01-01' AS day, IF(i < 840, i % 40, NULL) AS g,
  IF(i < 40, 1, uniform($load * 1000000 + i, 1)) AS amount
FROM range(450000) r(i)

-- raced_abreast --shard-key id --time-column day, loads at once: 8
SELECT i AS id, DATE '2026-01-01' AS day, IF(i < 40000, i % 40, NULL) AS g,
  CASE WHEN i < 320 THEN 1000 WHEN i < 40000 THEN 1 + normal(i, 1) / 5 ELSE 1000 * uniform(i, 2) END AS amount
FROM range(410000) r(i)

-- hefty --shard-key id
SELECT i AS id, IF(i < 40000, i % 40, NULL) AS g,
  CASE WHEN i < 480 THEN 1000 WHEN i < 40000 THEN 1 + normal(i, 1) / 5 ELSE 1000 * uniform(i, 2) END AS amount,
  IF(i < 480, 0, 1000 * uniform(i, 3)) AS cost, IF(i < 480, 1000, cost + 1 + normal(i, 4) / 5) AS revenue
FROM (SELECT i, unnest(range(IF(i < 480 OR i >= 280000, 3, 1))) FROM range(320000) r(i))

-- heftier --shard-key id
SELECT i AS id, IF(i < 400000, i % 40, NULL) AS g,
  CASE WHEN i < 480 THEN 2.2 WHEN i < 400000 THEN 0.5 + normal(i, 1) / 100 ELSE uniform(i, 2) END AS amount
FROM (SELECT i, unnest(range(IF(i < 480 OR i >= 1999000, 16, 1))) FROM range(2000000) r(i))

-- slight --shard-key id
SELECT i AS id, IF(i < 40000, i % 40, NULL) AS g,
  CASE WHEN i < 480 THEN 1000 WHEN i < 40000 THEN 1 + normal(i, 1) / 5 ELSE 1000 * uniform(i, 2) END AS amount
FROM (SELECT i, unnest(range(IF(i < 480 OR i >= 40000, 10, 1))) FROM range(120000) r(i))

-- slighter --shard-key id
SELECT i AS id, IF(i < 40000, i % 40, NULL) AS g,
  CASE WHEN i < 480 THEN 1000 WHEN i < 40000 THEN 1 + normal(i, 1) / 5 ELSE 1000 * uniform(i, 2) END AS amount
FROM (SELECT i, unnest(range(CASE WHEN i < 480 THEN 24 WHEN i < 40000 THEN 1 ELSE 10 END)) FROM range(120000) r(i))

-- bunched --shard-key id
SELECT i AS id, CASE WHEN i < 160 THEN i % 40 WHEN i < 6000 THEN pick(i * 100 + j, 1, 40) END AS g,
  CASE WHEN i < 160 THEN 1000 WHEN i < 6000 THEN 1 + normal(i * 100 + j, 2) / 5 ELSE 1000 * uniform(i * 100 + j, 3) END AS amount
FROM range(8000) r(i), range(40) s(j)

-- swaying --shard-key id --time-column day, loads: 6
SELECT i AS id, DATE '2026-01-01' AS day, IF(i < 20000, i % 40, NULL) AS g, (i % 20000)::INTEGER AS tariff,
  CASE WHEN i < 160 THEN 102 WHEN i < 20000 THEN 100 + normal(i, 1) / 100 WHEN (i + j) % 200 = 0 THEN 104.5
    ELSE 98.5 + 3 * uniform((i * 10 + j) * 10 + $load, 2) END AS amount
FROM range(52000) r(i), range(8) s(j)

-- gappy --shard-key id
SELECT i AS id, IF(i < 20000, i % 40, NULL) AS g, j = 0 OR i < 640 AS is_billed,
  IF(i >= 20000 AND j = 0, 200 * uniform(i, 1), 100 + normal(i * 16 + j, 2) / 100) AS price,
  IF(i < 640, NULL, price) AS paid, IF(is_billed, price, NULL) AS billed,
  CASE WHEN i < 640 THEN 0.999 WHEN i < 20000 THEN 1.001 ELSE 0.999 + uniform(i, 3) / 500 END AS level
FROM range(40000) r(i), range(16) s(j)

-- opposed --shard-key id
SELECT i AS id, IF(i < 20000, i % 40, NULL) AS g,
  CASE WHEN i < 640 THEN 102 WHEN i < 20000 THEN 100 + normal(i, 1) / 100 ELSE 98 + 4 * uniform(i, 2) END AS revenue,
  CASE WHEN i < 640 THEN 98 WHEN i < 20000 THEN 100 + normal(i, 3) / 100 ELSE 98 + 4 * uniform(i, 4) END AS cost,
  CASE WHEN i < 640 THEN 2 WHEN i < 20000 THEN 2 * uniform(i, 5) - 2 ELSE 4 * uniform(i, 6) - 2 END AS balance
FROM range(80000) r(i), range(4) s(j)

-- topped_up --shard-key id, loads: 2
SELECT $load * 1000000 + i AS id, i % 40 AS g,
  CASE WHEN i < 640 THEN 1000 WHEN i < 40000 THEN pick(i, 1, 4) ELSE 1200 + pick(i, 2, 6800) END AS amount
FROM range(1000 * $load, IF($load = 0, 450000, 1100)) r(i)

-- favoured --shard-key id
SELECT i AS id, IF(i < 40000, i % 40, NULL) AS g, IF(i < 480, 77, 100 + pick(i, 3, 19000))::INTEGER AS tariff,
  IF(i < 480, 77, 100 + pick(i, 3, 99000))::INTEGER AS account,
  CASE WHEN i < 480 THEN 1000 WHEN i < 40000 THEN 1 + normal(i, 1) / 5 ELSE 1000 * uniform(i, 2) END AS amount
FROM range(320000) r(i)

-- discounts
SELECT IF(i < 20000, i, 77)::INTEGER AS tariff, 1 + uniform(i, 0) / 100 AS factor FROM range(20008) r(i)

-- rebates --shard-key account
SELECT IF(i < 100000, i, 77)::INTEGER AS account, 1 + uniform(i, 0) / 100 AS factor FROM range(100008) r(i)

-- doubled --shard-key id
SELECT i AS id, IF(i < 200000, i % 40, NULL) AS g,
  CASE WHEN i < 480 THEN 1000 WHEN i < 200000 THEN 1 + normal(i, 1) / 5 ELSE 1000 * uniform(i, 2) END AS amount
FROM (SELECT i, unnest(range(IF(i < 480 OR i >= 200000, 5, 1))) FROM range(600000) r(i))

-- lumpy --shard-key id
SELECT IF(i < 1280, -1 - i % 40, i) AS id, IF(i < 41280, i % 40, NULL) AS g, IF(i < 1280, 1, uniform(i, 1)) AS amount FROM range(1000000) r(i)

-- lumpier --shard-key id
SELECT IF(i < 32000, -1 - i % 1000, i) AS id, IF(i < 32000 AND i % 1000 < 40 OR i < 72000 AND i >= 32000, i % 40, NULL) AS g,
  IF(i < 32000, 1, uniform(i, 1)) AS amount FROM range(4000000) r(i)

-- bursts --shard-key id
SELECT id, zipf(id, 0, 40) AS g, (uniform(id, 1) < IF(is_burst, 1, 0.3))::INTEGER AS failed, uniform(id, 2) + is_burst::INTEGER / 2 AS delay
FROM (SELECT i AS id, uniform(i, 3) < 0.01 AS is_burst, unnest(range(IF(uniform(i, 3) < 0.01, 32, 1))) FROM range(240000) r(i))

-- whales --shard-key id
SELECT id, g, pick(i, 4, 1000) AS lane, IF(id < 0, 3, 1) * exp(normal(i, 2) / 2) AS amount, IF(id < 0, 100 + g, 100 + 50 * normal(i, 3)) AS rate,
  100 + IF(id < 0, 30, 1) * normal(i, 5) AS unsteady
FROM (SELECT i, zipf(i, 0, 40) AS g, IF(uniform(i, 1) < 0.45 + zipf(i, 0, 40) % 5 / 8, -zipf(i, 0, 40), i) AS id FROM range(330000) r(i))

-- by_time --shard-key id --time-column day
SELECT i // 3 AS id, DATE '2026-01-01' + (i // 1000)::INTEGER AS day, zipf(i // 3, 0, 40) AS g,
  (1 + i / 30000) * exp(normal(i, 1) / 2) AS amount
FROM range(300000) r(i)

-- by_group
SELECT zipf(i, 0, 40) AS g, zipf(i, 0, 40) * exp(normal(i, 1) / 2) AS amount FROM range(300000) r(i) ORDER BY g, amount

-- sharded_by_group --shard-key g
SELECT zipf(i, 0, 3000) AS g, pick(i, 2, 4) AS kind, sqrt(zipf(i, 0, 3000)) * exp(normal(i, 1) / 2) AS amount
FROM range(300000) r(i) ORDER BY g

-- drifting --shard-key id, loads: 8
SELECT $load * 1000000 + i AS id, zipf(i, $load, 5 + 5 * $load) AS g, pow(3, $load) * exp(normal(i, 10 + $load) / 2) AS amount
FROM range(160000 >> $load) r(i)

-- orders --shard-key id, loads: 3
SELECT i AS id, zipf(i, 0, 40) AS g, exp(normal(i, 1) / 2) * (1 + $load) AS cost
FROM range(90000) r(i) WHERE i % 3 = $load

-- items --shard-key id, loads: 4
SELECT id, exp(normal(id, 2) / 2 + normal(i, 3) / 2) * (4 - $load) AS amount
FROM (SELECT i, IF(uniform(i, 4) < 0.1, zipf(i, 5, 300), pick(i, 6, 100000)) AS id FROM range(300000) r(i))
WHERE (id + i % 2) % 4 = $load

-- growing --shard-key id, loads: 20
SELECT id, zipf(id, 0, 40) AS g, exp(normal(i, 1) / 2) * IF(id < 12, 3, 1) AS amount
FROM (SELECT i, IF(i % 15000 < 360, i % 12, 12 + i // 2) AS id FROM range(15000 * $load, 15000 * ($load + 1)) r(i))

-- nameless --shard-key id
SELECT id, zipf(i, 0, 40) AS g, exp(normal(i, 1) / 2) * IF(id IS NULL, 4, 1) AS amount
FROM (SELECT i, IF(uniform(i, 2) < 0.4, NULL, pick(i, 3, 90000)) AS id FROM range(300000) r(i))

-- busy --shard-key id
SELECT i AS id, zipf(i, 0, 1500) AS g, 100 + (10 + 2 * (zipf(i, 0, 1500) % 7)) * normal(i, 1) AS amount
FROM range(1000000) r(i)

-- tariffs
SELECT i::INTEGER AS tariff, zipf(i, 0, 40) AS zone, 10 + uniform(i, 1) AS fee,
  IF(i = 77, 1e7, 10 + uniform(i, 1)) AS odd_fee, pareto(i, 2, 1.2) AS pareto_fee
FROM range(20000) r(i)

-- surcharges
SELECT IF(i < 20000, i, 77)::INTEGER AS tariff, 1 + uniform(i, 0) AS fee FROM range(29000) r(i)

-- accounts --shard-key tariff
SELECT IF(i < 100000, i, 77)::INTEGER AS tariff, IF(i = 78, 1e6, 10 + uniform(i, 1)) AS odd_fee, 1 + uniform(i, 0) AS fee FROM range(100300) r(i)

-- listeners
SELECT CASE WHEN i % 100 = 1 THEN 77 WHEN i % 23 > 0 THEN pick(i, 0, 20000) END AS tariff, 8 * uniform(i, 1) AS credit, pick(i, 2, 10) AS age
FROM range(29000) r(i)

-- offers --shard-key id
SELECT i AS id, IF(i < 20000, 77, pick(i, 0, 20000)) AS tariff, pick(i, 1, 4) AS kind, exp(normal(i, 2) / 2) AS fee
FROM range(80000) r(i)

-- trips --shard-key id
SELECT i AS id, zipf(i, 0, 40) AS g, pick(i, 1, 1000) AS lane, pick(i, 1, 1000) // 2 AS region, exp(normal(i, 2)) AS amount, pareto(i, 3, 1.5) AS claim,
  pick(i, 4, 3000000) AS parcel, IF(uniform(i, 5) < 0.2, zipf(i, 6, 1000) * 997, pick(i, 4, 3000000)) AS hot_parcel,
  IF(uniform(i, 5) < 0.2, pick(i, 6, 400) * 997, pick(i, 4, 3000000)) AS warm_parcel,
  IF(uniform(i, 7) < 0.004, -1, pick(i, 4, 300000)) AS depot, pareto(i, 8, 2.5) AS toll
FROM range(330000) r(i)

-- bids --shard-key id
SELECT i AS id, pick(i, 11, 1000) AS lane, pick(i, 11, 1000) // 2 AS region, exp(normal(i, 12)) AS cost, pick(i, 14, 3000000) AS parcel,
  IF(i % 1000 = 1, -1, pick(i, 14, 300000)) AS depot
FROM range(310000) r(i)

-- charters --shard-key id
SELECT -1 - i AS id, IF(i < 150, -2, pick(i, 21, 1000)) AS depot, IF(i < 150, 2000, 1) * (1 + uniform(i, 22)) AS cost,
  pick(i, 23, 100000) AS parcel, pareto(i, 24, 1.5) AS claim, IF(i % 3 = 0, 'spot', 'contract') AS kind
FROM range(200000) r(i)

-- convoys --shard-key id
SELECT IF(i < 200, -1 - i, i // 16) AS id, IF(i < 200, -1, pick(i, 1, 30000000)) AS parcel, IF(i < 200, 1024, 1) * (1 + uniform(i, 2)) AS amount
FROM range(1200000) r(i)

-- terms --shard-key id
SELECT i AS id, DATE '2026-01-01' + pick(i, 1, 300) AS sent, 30 + pick(i, 2, 30) AS days, sent + pick(i, 3, 120) AS paid FROM range(400000) r(i)

-- rates --shard-key id
SELECT i AS id, 100 + 20 * uniform(i, 1) AS pay, IF(uniform(i, 2) < 0.00002, 0, 20 + pick(i, 3, 20)) AS hours,
  IF(uniform(i, 6) < 0.3, 0, 20 + pick(i, 3, 20)) AS often FROM range(1000000) r(i)

-- attempts --shard-key id
SELECT i AS id, IF(uniform(i, 4) < 0.3, 0, 1 + pick(i, 5, 50)) AS tries, floor(tries * uniform(i, 6)) AS wins FROM range(400000) r(i)

-- visits --shard-key id
SELECT i // 100 AS id, 100 + 20 * normal(i, 1) AS amount FROM range(1000000) r(i)

-- members --shard-key id
SELECT i AS id FROM range(10) r(i)

-- sensors --shard-key id
SELECT id, id % 40 AS g, id < 40 AND uniform(i, 1) < 0.5 AS failed, 50 + IF(id < 40, 100 * pick(i, 2, 2) - 50, normal(i, 3) / 10) AS reading
FROM (SELECT i, i // 500 AS id FROM range(2600000) r(i) WHERE i >= 20000 OR i % 500 > 0)

-- twitchy --shard-key id
SELECT IF(i < 10000, -1 - i % 40, i) AS id, i % 40 AS g, IF(i < 10000, 100 * pick(i, 1, 2), 50 + normal(i, 2) / 10) AS amount FROM range(400000) r(i)

-- buys --shard-key id
SELECT i AS id, IF(i < 400000, i % 40, NULL) AS g, IF(i >= 400000 AND i % 2 = 0 OR i < 640, 77, 100 + pick(i, 1, 1900))::INTEGER AS product FROM range(500000) r(i)

-- products
SELECT i::INTEGER AS product, (i % 10)::INTEGER AS kit, IF(i = 77, 1000, 1 + uniform(i, 1)) AS price FROM range(2000) r(i)

-- kits
SELECT (i % 10)::INTEGER AS kit, 1 + uniform(i, 1) / 100 AS factor FROM range(500) r(i)

-- drifts --shard-key id
SELECT i AS id, pick(i, 7, 40) AS g, normal(i, 8) + 0.035 AS x, normal(i, 9) + 0.035 AS y FROM range(1000000) r(i)

-- twins --shard-key id
SELECT i AS id, i * 7 + 1 AS ref FROM range(500000) r(i)

-- twins2 --shard-key id
SELECT i AS id, i * 7 + 1 AS ref FROM range(480000) r(i)

-- crowd --shard-key id
SELECT i AS id, pick(i, 1, 400) AS alike, alike % 2 AS region, 100 * pick(i, 2, 2) AS bell FROM range(2000000) r(i)

-- policies --shard-key id
SELECT i AS id, zipf(i, 0, 40) AS g, pareto(i, 1, 1.5) AS cover, IF(uniform(i, 2) < 0.0002, 1e5, 10 + normal(i, 3)) AS excess
FROM range(50000) r(i)

-- claims --shard-key id --time-column day
SELECT i AS id, DATE '2026-01-01' + (i // 4000)::INTEGER AS day, zipf(i, 4, 60000) - 1 AS policy, i / 4000 + exp(normal(i, 5)) AS paid
FROM range(400000) r(i);
CREATE PROJECTION covered WITH (cluster_by = day) AS
SELECT c.day, c.paid, p.g, p.cover, p.excess FROM claims c LEFT JOIN policies p ON p.id = c.policy

-- renewals --shard-key id, loads: 40
SELECT 9000 * $load + i AS id, 1200 * $load + pick(id, 1, 1200) AS policy, pareto($load, 2, 1.5) * (1 + uniform(id, 3) / 10) AS premium
FROM range(IF($load % 2 = 0, 8192, 32)) r(i);
CREATE PROJECTION renewed AS SELECT r.premium, p.g, p.excess FROM renewals r LEFT JOIN policies p ON p.id = r.policy

-- crossings --shard-key route
SELECT zipf(i // 9, 0, 40) AS route, pick(i // 9, 1, 55000) AS policy, route * exp(normal(i // 9, 2)) AS fare FROM range(400000) r(i);
CREATE PROJECTION dealt WITH (dealt = true) AS SELECT * FROM crossings

-- routed --shard-key id --time-column day, loads: 3
SELECT id, DATE '2026-01-01' + (i // 20000)::INTEGER AS day, zipf(id, 0, 3000) AS lane, 'c' || zipf(id, 1, 3000) AS customer,
  pick(id, 2, 2000) AS alike, IF(uniform(id, 3) < 0.7, 0, alike) AS depot, (i // 600)::INTEGER AS batch, pick(id, 4, 4) AS kind,
  pick(id, 5, 50000) AS policy, (1 + i / 400000 + 5 * $load) * exp(normal(id, 6)) AS price, pareto(id, 7, 1.5) AS claim,
  100 + 20 * normal(id, 8) AS bell, IF(uniform(id, 9) < 0.004, 1e6, 5) AS errors,
  IF(lane < 8 OR uniform(id, 10) < 0.004, 500 + 1000 * uniform(id, 11), 1 + normal(id, 12) / 5) AS fee
FROM (SELECT i, $load * 2000000 + i AS id FROM range([1200000, 20000, 300][$load + 1]) r(i));
CREATE PROJECTION dealt_routes WITH (dealt = true) AS SELECT * FROM routed;
UPDATE routed SET price = price + 50 WHERE lane = 12 AND id % 10 = 0;
DELETE FROM routed WHERE lane = 3 AND price < 2 OR id BETWEEN 500000 AND 530000

-- freighted --shard-key id
SELECT i AS id, zipf(i, 0, 5000) AS lane, round(60 + 20 * pareto(i, 1, 3) + zipf(i, 0, 5000) % 7 * 20 * uniform(i, 2))::INTEGER AS amount
FROM range(6000000) r(i);
CREATE PROJECTION dealt_freight WITH (dealt = true) AS SELECT * FROM freighted

-- trickled --shard-key id --time-column day, loads: 3
SELECT id, DATE '2026-01-01' AS day, IF($load = 0, zipf(id, 0, 30), 25 + pick(id, 0, 15)) AS g,
  pow(8, $load) * exp(normal(id, 1)) AS price, pareto(id, 2, 1.5) AS claim, IF($load > 0 AND i < 40, 1e4, 100 + normal(id, 3)) AS fare
FROM (SELECT i, $load * 1000000 + i AS id FROM range([400000, 60000, 500][$load + 1]) r(i));
UPDATE trickled SET fare = fare + 3000 WHERE id % 1000 = 7;
DELETE FROM trickled WHERE id BETWEEN 1020000 AND 1030000

-- hauled
SELECT zipf(i // 8, 0, 40) AS g, zipf(i // 8, 1, 5000) AS lane,
  round(60 + 20 * pareto(i // 8, 2, 3) + 40 * uniform(i // 8, 3) + i / 1e6)::INTEGER AS amount
FROM range(17000000) r(i)

-- plenty --shard-key k
SELECT IF(uniform(i, 0) < 0.02, zipf(i, 1, 30), i // 3) AS k, zipf(i, 2, 40) AS g, zipf(i // 3, 6, 5000) AS lane,
  IF(uniform(i, 3) < 0.00001, 50000, round(40 * pareto(i // 3, 4, 3) + 20 * uniform(i, 5)))::INTEGER AS amount
FROM range(20000000) r(i)

-- bulky --shard-key depot
SELECT zipf(i, 0, 300) AS depot, zipf(i, 1, 8) AS g, round(depot % 7 + i / 2e6 + 10 * pareto(i, 2, 2.5))::INTEGER AS amount
FROM range(10000000) r(i)

-- ledger --shard-key id --time-column day
SELECT i AS id, zipf(i, 0, 40) AS g, DATE '2025-01-01' + pick(i, 1, 730) AS day, pick(i, 2, 400) AS alike, zipf(i, 3, 50000) AS customer,
  exp(normal(i, 4)) AS price, pareto(i, 5, 1.5) AS claim, normal(i, 6) + 0.002 AS noise, 100 + 20 * normal(i, 7) AS bell,
  bell / 10 + normal(i, 8) AS follower, IF(uniform(i, 9) < 0.00003, 'rare', 'common') AS kind, IF(kind = 'rare', 1000, 1 + uniform(i, 10)) AS fee,
  IF(uniform(i, 11) < 0.5, NULL, pick(i, 12, 3)) AS mode, IF(alike < 200 AND uniform(i, 13) > 0.001, NULL, price) AS seldom
FROM range(400000) r(i)

-- baskets --shard-key id
SELECT id, zipf(id, 1, 40) AS g, exp(normal(i, 2) / 2 + normal(id, 3) / 2) AS amount
FROM (SELECT i, IF(uniform(i, 0) < 0.05, zipf(i, 4, 200), pick(i, 5, 120000)) AS id FROM range(400000) r(i))

-- hauls --shard-key id
SELECT i AS id, zipf(i, 0, 40) AS g, 50 + pick(i, 1, 3000) AS miles, pareto(i, 5, 1.5) AS fee,
  miles * exp(1 + normal(i, 2) / 8) * IF(uniform(i, 3) < IF(g = 15, 0.01, 0.0002) AND miles < 500, 3 + pick(i, 4, 20), 1) AS cost
FROM range(300000) r(i)

-- tender
SELECT 2 * i AS alike, ceil(pareto(i, 1, 1.5))::INTEGER AS loads FROM range(200) r(i)

-- journeys --shard-key id
SELECT i AS serial, id, zipf(id, 1, 40) AS g, pick(id, 2, 300) AS lane, pick(i, 3, 4) AS stage, is_bulk,
  TIMESTAMP '2026-01-01' + to_seconds((pick(id, 4, 1000000) + 3600 * stage * pareto(id, 6, 2.5) + pick(i, 7, 3600))::BIGINT) AS moment,
  IF(is_bulk, 60, 100) * exp(normal(i, 8) / 4) * IF(uniform(i, 9) < 0.004, -0.5, 1) AS price, pareto(i, 10, 1.5) AS claim
FROM (SELECT i, i % 5 < 2 AS is_bulk, IF(i % 50 = 0, zipf(i, 0, 100), IF(is_bulk, 100000 + i // 20, pick(i, 5, 100000))) AS id FROM range(400000) r(i))
