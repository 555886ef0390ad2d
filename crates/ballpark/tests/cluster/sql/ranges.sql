-- The times straddle 1970, where rounding toward zero and rounding down part ways.

-- online: range of lines.sold
SELECT COUNT(*) FROM lines WHERE sold >= DATE '1969-12-31';
SELECT COUNT(*) FROM lines WHERE sold > '1970-01-01 00:00:00' AND sold <= TIMESTAMP '1970-03-01';
SELECT COUNT(*) FROM lines WHERE sold BETWEEN DATE '1969-07-01' AND DATE '1969-07-01' + INTERVAL '36 hours';
SELECT COUNT(*) FROM lines WHERE CAST(sold AS DATE) = DATE '1969-12-31';
SELECT COUNT(*) FROM lines WHERE date_trunc('month', sold) <= DATE '1969-09-15';
SELECT COUNT(*) FROM lines WHERE date_trunc('week', sold) = DATE '1969-12-29';
SELECT COUNT(*) FROM lines WHERE date_trunc('quarter', sold) > DATE '1969-07-01';
SELECT COUNT(*) FROM lines WHERE date_trunc('hour', sold) = TIMESTAMP '1969-08-01 03:00:00';
SELECT COUNT(*) FROM lines WHERE EXTRACT(year FROM sold) = 1970;
SELECT COUNT(*) FROM lines WHERE sold < DATE '9999-12-31';
SELECT COUNT(*) FROM lines WHERE sold < now() - INTERVAL '1 year';
SELECT COUNT(*) FROM lines WHERE sold < DATE '1969-06-03' OR sold = TIMESTAMP '1970-01-01';

-- online: range of lines.price
SELECT COUNT(*) FROM lines WHERE price > 19.995 AND price <= 100;
SELECT COUNT(*) FROM lines WHERE price = 0.015;
SELECT COUNT(*) FROM lines WHERE -0.015 > price;

-- online: range of lines.quantity
SELECT COUNT(*) FROM lines WHERE quantity > 2.5;
SELECT COUNT(*) FROM lines WHERE quantity IN (1, 3, 6, 7, 99);
SELECT COUNT(*) FROM lines WHERE quantity + 1 < 4;
SELECT COUNT(*), SUM(quantity) FROM lines WHERE quantity < 99999999999;

-- online
SELECT COUNT(*) FROM lines WHERE quantity NOT IN (1, 2) AND weight > 50.5 AND mode LIKE 'r%' AND NOT returned;
SELECT COUNT(*) FROM lines WHERE sold IS NULL OR price <> 3;
SELECT COUNT(*) FROM orders WHERE score = 0.125 OR score BETWEEN 3.1 AND 4;

-- online: range of o.placed, narrowed by a join
SELECT o.mode, COUNT(*), AVG(l.price - o.fee) FROM lines l JOIN orders o ON o.placed = CAST(l.sold AS DATE) WHERE l.sold >= TIMESTAMP '1969-12-20 13:00:00' GROUP BY 1;
SELECT COUNT(*), COUNT(o.id) FROM lines l LEFT JOIN orders o ON o.placed = date_trunc('month', l.sold) WHERE l.sold >= DATE '1970-10-20';

-- online: range of l.sold, narrowed by a join
SELECT COUNT(*) FROM lines l JOIN orders o ON date_trunc('month', o.placed) = date_trunc('month', l.sold) WHERE o.placed = DATE '1969-12-20';

-- online
SELECT COUNT(*), COUNT(o.id) FROM lines l LEFT JOIN orders o ON o.placed = CAST(l.sold AS DATE) AND o.placed = DATE '1969-12-20';
