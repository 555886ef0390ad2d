-- A chain of shops with a web store, 2024 and 2025.
-- A DuckDB script. Replace {rows} (order lines, to within about 1%) and {seed}. Every value is a function of (row, seed).

CREATE MACRO uniform(i, salt) AS ((hash(xor(hash(i::BIGINT), hash(salt || '/{seed}'))) >> 11)::BIGINT + 0.5::DOUBLE) / 9007199254740992::DOUBLE;
CREATE MACRO normal(i, salt)  AS sqrt(-2 * ln(uniform(i, salt))) * cos(2 * pi() * uniform(i, salt || '2'));
CREATE MACRO pick(i, salt, n) AS 1 + floor(n * uniform(i, salt))::BIGINT;  -- 1..n, evenly
-- 1..n, share about 1/(rank + flat): the larger `flat`, the less the first few stand out.
CREATE MACRO zipf(i, salt, n, flat) AS least(floor((flat + 1) * pow((n + flat + 1) / (flat + 1), uniform(i, salt)) - flat), n)::BIGINT;
CREATE MACRO shuffled(k, n) AS 1 + (k * 2147483647) % n;  -- a permutation of 1..n, so that an id does not tell its rank
-- Keeps order, but crowds days x together near `peak` of every period.
CREATE MACRO crowd(x, period, peak, depth) AS x - depth * period / (2 * pi()) * (sin(2 * pi() * (x - peak) / period) + sin(2 * pi() * peak / period));
CREATE MACRO moment(d) AS TIMESTAMP '2024-01-01' + to_seconds(floor(d * 86400)::BIGINT);

CREATE MACRO n_orders()    AS greatest({rows}::BIGINT * 100 // 318, 1000);
CREATE MACRO n_customers() AS greatest({rows}::BIGINT // 25, 500);
CREATE MACRO n_products()  AS least(greatest({rows}::BIGINT // 200, 2000), 120000);
CREATE MACRO sku_of(p)      AS 'SKU-' || lpad(p::VARCHAR, 6, '0');
CREATE MACRO category_of(p) AS zipf(p, 'category', 12, 3);
CREATE MACRO price_of(p)    AS 0.49 + [4, 8, 28, 11, 24, 19, 95, 14, 33, 21, 12, 210][category_of(p)] * exp(0.7 * normal(p, 'price'));
CREATE MACRO is_trade(c)    AS uniform(c, 'trade') < 0.015;  -- trade customers buy by the case

CREATE TEMP TABLE ids AS SELECT i FROM range(1, n_orders() + 1) r(i);

CREATE TABLE stores AS
SELECT s::INTEGER AS store_id, 'Store ' || s AS store_name,
       CASE WHEN s = 1 THEN 'Online' ELSE ['North', 'South', 'East', 'West', 'Central', 'Islands'][zipf(s, 'region', 6, 2)] END AS region,
       CASE WHEN s = 1 THEN 'web' WHEN s <= 30 THEN 'superstore' WHEN s <= 160 THEN 'high street' ELSE 'express' END AS store_format
FROM range(1, 301) r(s);

CREATE TABLE products AS
SELECT sku_of(p) AS sku,
       ['grocery', 'household', 'clothing', 'beauty', 'kitchen', 'toys', 'electronics', 'pets', 'sports', 'garden', 'books', 'furniture'][category_of(p)] AS category,
       CASE WHEN uniform(p, 'unbranded') >= 0.06 THEN 'Brand ' || zipf(p, 'brand', 400, 3) END AS brand,
       price_of(p)::DECIMAL(10, 2) AS list_price,
       (price_of(p) * (0.45 + 0.35 * uniform(p, 'cost')))::DECIMAL(10, 2) AS unit_cost
FROM range(1, n_products() + 1) r(p);

CREATE TABLE customers AS
SELECT c AS customer_id,
       CASE WHEN is_trade(c) THEN 'trade' ELSE ['basic', 'silver', 'gold'][zipf(c, 'tier', 3, 0)] END AS tier,
       CASE WHEN uniform(c, 'no age') >= 0.2 THEN ['35-49', '25-34', '50-64', '18-24', '65+'][zipf(c, 'age', 5, 3)] END AS age_band,
       DATE '2023-12-31' - pick(c, 'joined', 2500)::INTEGER AS joined_on
FROM range(1, n_customers() + 1) r(c);

-- Sales grow, and peak in December, at weekends and in the afternoon. The web's share rises. 18% are guests.
CREATE TABLE orders AS
SELECT o AS order_id,
       CASE WHEN uniform(o, 'guest') >= 0.18 THEN c END AS customer_id,
       (CASE WHEN web THEN 1 WHEN uniform(o, 'away') < 0.2 THEN 1 + zipf(o, 'store', 299, 30) ELSE 1 + zipf(c, 'home', 299, 30) END)::INTEGER AS store_id,
       moment(crowd(crowd(d, 7, 5.3, 0.25), 1, 0.55, 0.75)) AS ordered_at,
       CASE WHEN NOT web THEN 'store' WHEN uniform(o, 'app') < 0.35 THEN 'app' ELSE 'web' END AS channel,
       CASE WHEN uniform(o, 'cancel') < CASE WHEN web THEN 0.05 ELSE 0.005 END THEN 'cancelled' ELSE 'completed' END AS status,
       CASE WHEN uniform(o, 'promo') < CASE WHEN d % 365.5 > 320 THEN 0.35 ELSE 0.12 END THEN ['SAVE10', 'MEMBER15', 'SEASON20', 'CLEAR30'][zipf(o, 'code', 4, 0)] END AS promo_code,
       (CASE WHEN web AND uniform(o, 'ship') < 0.55 THEN 4.95 ELSE 0 END)::DECIMAL(6, 2) AS shipping_fee
FROM (SELECT i AS o, shuffled(zipf(i, 'customer', n_customers(), n_customers() / 100), n_customers()) AS c,
             uniform(i, 'web') < 0.2 + 0.12 * i / n_orders() AS web,
             crowd(730.3 * pow((i - 1) / n_orders(), 0.93), 365.5, 335, 0.35) AS d FROM ids);

-- A third of sales go to the quarter's own favourites. Prices rise 4% a year.
CREATE TABLE order_lines AS
SELECT order_id, line_no::INTEGER AS line_no, ordered_at::DATE AS order_date, sku_of(p) AS sku, quantity,
       unit_price, (quantity * unit_price * off)::DECIMAL(12, 2) AS discount, (quantity * unit_price * (1 - off))::DECIMAL(12, 2) AS net_amount
FROM (SELECT *, (price_of(p) * (1 + 0.08 * order_id / n_orders()))::DECIMAL(10, 2) AS unit_price,
             (CASE WHEN trade THEN ceil(6 * exp(normal(k, 'cases'))) ELSE 1 + floor(-0.6 * ln(uniform(k, 'quantity'))) END)::INTEGER AS quantity
      FROM (SELECT *, shuffled(zipf(k, 'product', n_products(), 12) + CASE WHEN uniform(k, 'seasonal') < 0.33 THEN 400 * quarter(ordered_at) ELSE 0 END, n_products()) AS p
            FROM (SELECT *, order_id * 1000 + line_no AS k
                  FROM (SELECT order_id, ordered_at, is_trade(customer_id) AND customer_id IS NOT NULL AS trade, coalesce(right(promo_code, 2)::INTEGER, 0) / 100 AS off,
                               unnest(range(1, 1 + least(ceil(1.85 * exp(0.85 * normal(order_id, 'basket'))), 200)::BIGINT)) AS line_no FROM orders))));

-- Clothing comes back most, and web orders more than others.
CREATE TABLE refunds AS
SELECT * FROM (
  SELECT k AS refund_id, order_id, line_no, order_date + zipf(k, 'after', 45, 4)::INTEGER AS refunded_on,
         ['changed mind', 'wrong size', 'faulty', 'damaged', 'not as described'][zipf(k, 'reason', 5, 1)] AS reason,
         (net_amount * CASE WHEN uniform(k, 'partial') < 0.15 THEN 0.5 ELSE 1 END)::DECIMAL(12, 2) AS amount
  FROM (SELECT l.*, l.order_id * 1000 + l.line_no AS k, p.category, o.channel
        FROM order_lines l JOIN products p USING (sku) JOIN orders o USING (order_id) WHERE o.status = 'completed')
  WHERE uniform(k, 'refund') < CASE category WHEN 'clothing' THEN 0.13 WHEN 'electronics' THEN 0.06 WHEN 'grocery' THEN 0.005 ELSE 0.03 END * CASE channel WHEN 'store' THEN 1 ELSE 2 END)
WHERE refunded_on < DATE '2026-01-01' ORDER BY refunded_on, refund_id;

DROP TABLE ids;
