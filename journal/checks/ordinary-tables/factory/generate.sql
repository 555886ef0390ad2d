-- A maker of machined parts with twelve plants: each operation runs for a work order and draws on a lot of material, 2024 to 2025.
-- Replace {rows} (operations) and {seed}. Each plant numbers its own orders, so an order is (plant_code, order_no).

CREATE MACRO n_rows()   AS greatest({rows}::BIGINT, 10000);
CREATE MACRO n_orders() AS n_rows() // 6;
CREATE MACRO n_lots()   AS n_rows() // 9;
CREATE MACRO uniform(i, salt) AS ((hash(xor(hash(i), hash(salt || '/{seed}'))) >> 11)::BIGINT + 0.5::DOUBLE) / 9007199254740992::DOUBLE;
CREATE MACRO pick(i, salt, n) AS floor(n * uniform(i, salt))::BIGINT;                     -- 0..n-1, evenly
CREATE MACRO zipf(i, salt, n) AS least(floor(pow(n + 1, uniform(i, salt))), n)::BIGINT;   -- 1..n, share about 1/rank
CREATE MACRO spread(i, salt, s) AS pow(1 / uniform(i, salt) - 1, s);                      -- median 1, tail index 1/s
CREATE MACRO moment(share) AS TIMESTAMP '2024-01-01' + to_seconds(floor(share * 731 * 86400)::BIGINT);
-- Of every 40 orders the first plant takes 12 and the last takes 1.
CREATE MACRO plant(o)       AS [1,2,1,3,1,4,2,1,5,3,1,6,2,1,7,4,1,2,8,3,1,5,9,2,1,4,10,3,1,6,2,11,1,5,7,2,1,3,8,12][1 + o % 40];
CREATE MACRO plant_of(o)    AS ['MTY', 'SZX', 'DTW', 'WRO', 'PNQ', 'STR', 'NGO', 'GRU', 'BRQ', 'YYZ', 'TRN', 'GOT'][plant(o)];
CREATE MACRO order_no_of(o) AS 100000 + o - 3 * plant(o);  -- unique within a plant, repeated across plants
CREATE MACRO part(o)        AS zipf(o, 'part', 30000);
CREATE MACRO quantity(o)    AS ceil(least(80 * spread(o, 'quantity', 0.55), 200000))::INTEGER;
CREATE MACRO lot_no_of(l)   AS 'LOT-' || hex(268435456 + l);
CREATE MACRO supplier(l)    AS zipf(l, 'supplier', 900);

CREATE TEMP TABLE ids AS SELECT i FROM range(n_rows()) r(i);  -- a table scans in parallel

CREATE TABLE parts AS
SELECT 'P-' || (100000 + p) AS part_no,
       ['shafts', 'housings', 'gears', 'brackets', 'valves', 'rotors', 'manifolds', 'couplings'][zipf(p, 'line', 8)] AS product_line,
       (14 * spread(p, 'cost', 0.5))::DECIMAL(12, 4) AS standard_cost
FROM range(1, 30001) r(p);

-- Orders made for stock have no customer. Orders still open have no completion date.
CREATE TABLE work_orders AS
SELECT plant_of(i) AS plant_code,
       order_no_of(i) AS order_no,
       'P-' || (100000 + part(i)) AS part_no,
       CASE WHEN uniform(i, 'stock') >= 0.3 THEN zipf(i, 'customer', 2500)::INTEGER END AS customer_id,
       ['standard', 'rush', 'prototype'][1 + floor(3 * pow(uniform(i, 'priority'), 4))::INTEGER] AS priority,
       quantity(i) AS order_qty,
       released AS released_date,
       released + 10 + pick(i, 'due', 20)::INTEGER AS due_date,
       CASE WHEN done < DATE '2026-01-01' THEN done END AS completed_date
FROM (SELECT *, released + 4 + least((7 + plant(i) / 3) * spread(i, 'lead', 0.4), 400)::INTEGER AS done
      FROM (SELECT i, moment(i / n_orders())::DATE AS released FROM ids WHERE i < n_orders()))
WHERE uniform(i, 'deleted') >= 0.005;

-- Copied from purchasing, which lacks 2% of the lots and the price of 3% more.
CREATE TABLE material_lots AS
SELECT lot_no_of(i) AS lot_no,
       'SUP' || lpad(supplier(i)::VARCHAR, 4, '0') AS supplier_code,
       ['carbon steel', 'aluminium', 'stainless', 'cast iron', 'brass', 'titanium'][material] AS material,
       CASE WHEN uniform(i, 'unpriced') >= 0.03 THEN ([1.1, 3.2, 4.5, 0.9, 7.5, 38][material] * spread(i, 'price', 0.12))::DECIMAL(10, 3) END AS cost_per_kg,
       moment(i / n_lots())::DATE - 7 AS received_date
FROM (SELECT i, zipf(i, 'material', 6) AS material FROM ids WHERE i < n_lots() AND uniform(i, 'missing') >= 0.02);

-- 5% of operations draw on 200 bulk lots, and inspections draw on none. One run in 500 is scrapped whole.
CREATE TABLE operations AS
SELECT i AS operation_id,
       plant_of(o) AS plant_code,
       order_no_of(o) AS order_no,
       CASE WHEN step <> 4 THEN lot_no_of(l) END AS lot_no,
       plant_of(o) || '-M' || (100 + zipf(i, 'machine', 150)) AS machine_id,
       ['milling', 'turning', 'grinding', 'inspection', 'heat treatment', 'coating'][step] AS process,
       moment(i / n_rows()) AS started_at,
       qty AS processed_qty,
       CASE WHEN uniform(i, 'ruined') < 0.002 THEN qty
            ELSE least(floor(qty * (0.004 + 0.001 * plant(o)) * spread(supplier(l), 'quality', 0.3) * spread(i, 'scrap', 0.5)
                             + uniform(i, 'round')), qty)::INTEGER END AS scrap_qty,
       CASE WHEN step <> 4 THEN round(qty * 0.6 * spread(part(o), 'mass', 0.3), 2) END AS material_kg,
       round(15 + qty * (0.3 + uniform(i, 'pace')), 1) AS run_minutes,
       CASE WHEN uniform(i, 'stopped') < 0.12 THEN round(least(20 * spread(i, 'down', 0.65), 20000), 1) END AS downtime_minutes
FROM (SELECT *, quantity(o) AS qty
      FROM (SELECT i, zipf(i, 'step', 6) AS step,
                   greatest(i // 6 - pick(i, 'wait', n_orders() // 70), pick(i, 'early', i // 12)) AS o,
                   CASE WHEN uniform(i, 'bulk') < 0.05 THEN least(zipf(i, 'which', 200), i // 9)
                        ELSE greatest(i // 9 - pick(i, 'shelf', n_lots() // 12), pick(i, 'first', i // 18)) END AS l
            FROM ids));

DROP TABLE ids;
