-- online
SELECT MEDIAN(price), MEDIAN(quantity), MEDIAN(weight), AVG(price), COUNT(*) FROM lines;
SELECT mode, QUANTILE_CONT(price, 0.9), QUANTILE_DISC(price, 0.9), QUANTILE_CONT(-price, 0.37), QUANTILE_DISC(quantity, 0.3) FROM lines GROUP BY 1;
SELECT mode, PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY price), PERCENTILE_DISC(0.25) WITHIN GROUP (ORDER BY price DESC), PERCENTILE_CONT(0.1) WITHIN GROUP (ORDER BY weight DESC) FROM lines GROUP BY 1;
SELECT o.mode, MEDIAN(l.price * (1 - o.discount) - o.fee) FILTER (WHERE l.returned) AS margin FROM lines l JOIN orders o ON o.id = l.order_id GROUP BY 1 ORDER BY margin LIMIT 3;
SELECT product_id, MEDIAN(price), QUANTILE_CONT(price, 0.75) - QUANTILE_CONT(price, 0.25) FROM lines WHERE id < 3000 GROUP BY 1;
SELECT MEDIAN(price), QUANTILE_CONT(price, 0), QUANTILE_CONT(price, 1) FROM lines WHERE id < 0;
SELECT EXTRACT(year FROM sold), FLOOR(weight / 25), MEDIAN(price) FROM lines GROUP BY 1, 2;
SELECT product_id, MEDIAN(price * quantity - 900), MEDIAN(price * quantity * -1), MEDIAN(-price * 1.5) FROM lines GROUP BY 1;

-- exact: percentile of times
SELECT mode, MEDIAN(placed), MEDIAN(DISTINCT fee), QUANTILE_DISC(placed, 0.2) FROM orders GROUP BY 1;
