-- Each paragraph is a case: its title, after a colon any words that its EXPLAIN must hold, and its query.
-- Every aggregate column is judged on its own. After a semicolon may come "focus" with a column and its values, which
-- are then all that is judged; or "cluster" with flags, for a case that needs a cluster of its own; or "paced", for one
-- whose rounds are left to the engine; or "keys", with how many of a nested query's first columns name its rows; or
-- "ordered", for one that must find its rows in an order by value; or "until", with the rule by which it stops. Several of those are parted by semicolons.

-- Ample evidence
SELECT AVG(bell) AS mean, SUM(bell) AS total, SUM(price) / SUM(bell) AS ratio FROM skewed

-- Lognormal values
SELECT g, AVG(price) AS "mean, σ 1", AVG(wild) AS "mean, σ 2" FROM skewed GROUP BY g

-- Pareto values
SELECT g, AVG(pareto11) AS "mean, α 1.1", SUM(pareto15) AS "total, α 1.5", AVG(pareto25) AS "mean, α 2.5" FROM skewed GROUP BY g

-- Pareto values, one group
SELECT AVG(pareto11) AS "mean, α 1.1", SUM(pareto15) AS "total, α 1.5", AVG(pareto25) AS "mean, α 2.5" FROM skewed

-- Negative values
SELECT g, AVG(loss) AS "mean of losses", SUM(swing) AS "total of both signs" FROM skewed GROUP BY g

-- A constant with rare huge errors
SELECT g, AVG(few_errors) AS mean, SUM(few_errors) AS total FROM skewed GROUP BY g

-- So many errors that the lists overflow
SELECT g, AVG(many_errors) AS mean, SUM(many_errors) AS total, AVG(noisy_errors) AS "mean, with noise" FROM skewed GROUP BY g

-- Errors of all sizes that overflow the lists
SELECT g, AVG(mixed_errors) AS mean, SUM(mixed_errors) AS total FROM skewed GROUP BY g

-- Errors too common to be extreme
SELECT g, AVG(common_errors) AS mean, SUM(common_errors) AS total FROM skewed GROUP BY g

-- Extremes that only an expression makes
SELECT g, AVG(bell / u) AS "mean of a quotient", AVG(price * price) AS "mean of a square",
  AVG(CASE WHEN u < 0.001 THEN 1000 * bell ELSE bell END) AS "mean of a rare CASE" FROM skewed GROUP BY g

-- Extremes that only an expression makes, one group
SELECT AVG(bell / u) AS "mean of a quotient", AVG(bell / price) AS "mean of a milder quotient",
  SUM(pareto15 * price) AS "total of a product",
  SUM(bell * CASE WHEN u < 0.0001 THEN 2000 ELSE 1 END) AS "total of a rarer CASE" FROM skewed

-- Extremes that only an expression makes, with no warning in a range
SELECT AVG(bell / noise) AS "divisor of both signs", AVG(1 / (u - 0.5)) AS "computed divisor of both signs",
  AVG(bell / NULLIF(hours, 0)) AS "divisor with zeros",
  AVG(bell / (closed - opened)) AS "divisor that is a difference", AVG(EXP(growth)) AS "EXP", AVG(EXP(3 * noise)) AS "EXP of a normal",
  AVG(POWER(growth, 8)) AS "POWER", SUM(price * quantity) AS product FROM spiky

-- Values that are ordinary for the table, and huge for small groups
SELECT g, AVG(amount) AS mean, SUM(amount) AS total, AVG(punctuality) AS "mean near 1" FROM unalike GROUP BY g

-- Values that are ordinary for the table, and huge under a filter
SELECT AVG(fee) AS mean, SUM(fee) AS total, STDDEV(fee) AS deviation FROM unalike WHERE g = 7

-- Differences that are extreme where neither column is
SELECT AVG(revenue - cost) AS margin, AVG(paid - sent) AS days, AVG(EXTRACT(EPOCH FROM paid_at - sent_at)) AS seconds FROM deals

-- Differences that are extreme, by group
SELECT g, AVG(revenue - cost) AS margin, AVG(revenue - cost + 3000) AS "margin far from zero" FROM deals GROUP BY g

-- Rare values beyond the 99th percentile, in groups far narrower than their table
SELECT g, AVG(amount) AS mean FROM narrow GROUP BY g

-- Extremes that a function makes
SELECT AVG(TAN(angle)) AS "TAN", AVG(figure::DOUBLE) AS "parsed from text", AVG(LENGTH(note)) AS length,
  AVG(CASE WHEN u < 0.5 THEN TAN(angle) ELSE 1 END) AS "TAN in one branch" FROM sly

-- A divisor that all but cancels in a few rows
SELECT AVG(bell / (closed - opened)) AS floats, AVG(bell / (ended - began)) AS integers FROM sly

-- Extremes that an expression makes in only one of 100 groups; focus g 30
SELECT g, AVG(CASE WHEN is_fined THEN 1000 * bell ELSE bell END) AS "rare CASE", AVG(bell / hours) AS quotient FROM sly GROUP BY g

-- A difference that is extreme in only one of 100 groups; focus g 30
SELECT g, AVG(revenue - cost) AS margin, AVG(billed - fare) AS "beyond the 99th percentile" FROM sly GROUP BY g

-- A difference of two tables that is extreme in only one of 100 groups: aligned; focus g 30
SELECT s.g, AVG(s.revenue - c.cost) AS margin FROM sly s JOIN sly c ON c.id = s.id GROUP BY s.g

-- Skewed values under a FILTER that keeps 1 in 100
SELECT AVG(wild) FILTER (WHERE u < 0.01) AS mean, SUM(pareto15) FILTER (WHERE u < 0.01) AS total FROM skewed

-- Partners just short of hot: aligned
SELECT d.g, COUNT(*) AS count, AVG(b.delay) AS mean FROM deals d JOIN bursts b ON b.id = d.id GROUP BY d.g

-- Keys just short of hot, and unlike the rest
SELECT g, COUNT(*) AS count, AVG(failed) AS share, AVG(delay) AS mean FROM bursts GROUP BY g

-- A key just short of hot in each of a few groups; cluster --partitions 2
SELECT g, COUNT(*) AS count, AVG(amount) AS mean FROM lumpy WHERE g IS NOT NULL GROUP BY g

-- A key just short of hot in each of a few groups, in a table with too many such keys to set aside; cluster --partitions 2
SELECT g, COUNT(*) AS count, AVG(amount) AS mean FROM lumpier WHERE g IS NOT NULL GROUP BY g

-- Keys just short of hot and beyond the 99th percentile, too many to set aside; cluster --partitions 2
SELECT g, COUNT(*) AS count, AVG(amount) AS mean FROM heftier WHERE g IS NOT NULL GROUP BY g

-- Keys of three times the usual size, at the very end of a range
SELECT g, AVG(amount) AS mean, AVG(revenue - cost) AS margin FROM hefty WHERE g IS NOT NULL GROUP BY g

-- Keys of their table's usual size, at the very end of a range, in groups of far smaller keys
SELECT g, AVG(amount) AS mean FROM slight WHERE g IS NOT NULL GROUP BY g

-- Keys of over twice their table's usual size, at the very end of a range, in groups of far smaller keys
SELECT g, AVG(amount) AS mean FROM slighter WHERE g IS NOT NULL GROUP BY g

-- Keys at the very end of a range that lie whole in one group, where the rest are spread over all
SELECT g, AVG(amount) AS mean FROM bunched WHERE g IS NOT NULL GROUP BY g

-- Keys whose rows lie further out than any other key's in each of 6 loads, though single rows lie further still; cluster --partitions 2
SELECT g, AVG(amount) AS mean, AVG(1000 * ABS(amount - 90)) AS scaled, AVG(CASE WHEN amount > 101 THEN 1 ELSE 0 END + amount / 100) AS stepped,
  AVG(EXP(amount - 100)) AS "EXP" FROM swaying WHERE g IS NOT NULL GROUP BY g

-- The same, times a partner's column: cached; cluster --partitions 2
SELECT s.g, AVG((s.amount - 100) * t.fee) AS mean FROM swaying s JOIN tariffs t ON t.tariff = s.tariff WHERE s.g IS NOT NULL GROUP BY s.g

-- Keys with no values, among keys that have all
SELECT g, AVG(GREATEST(paid, 0)) AS "GREATEST", SUM(paid) / COUNT(*) AS "total per row", SUM(paid) / SUM(level) AS ratio
FROM gappy WHERE g IS NOT NULL GROUP BY g

-- Keys with all their values, among keys that have one
SELECT g, SUM(billed) AS total, SUM(price) FILTER (WHERE is_billed) AS "FILTER" FROM gappy WHERE g IS NOT NULL GROUP BY g

-- Keys that are rounded the other way
SELECT g, AVG(FLOOR(level) + price / 1000) AS "FLOOR", AVG(ROUND(level - 0.5) + price / 1000) AS "ROUND",
  AVG((level - 0.5)::INTEGER + price / 1000) AS "cast" FROM gappy WHERE g IS NOT NULL GROUP BY g

-- Keys that are high in one sum and low in another
SELECT g, SUM(revenue) / SUM(cost) AS ratio, AVG(revenue) - AVG(cost) AS difference FROM opposed WHERE g IS NOT NULL GROUP BY g

-- Keys at the other end of a range from their group
SELECT g, VAR_POP(balance) AS variance FROM opposed WHERE g IS NOT NULL GROUP BY g

-- A range that leaves out its column's centre, after a small load
SELECT g, AVG(amount) AS mean FROM topped_up WHERE amount <= 1000 GROUP BY g

-- Keys at the very end of a range that are large on both sides of a join
SELECT AVG(a.amount) AS mean FROM doubled a JOIN doubled b ON b.id = a.id WHERE a.g = 1

-- Groups that are mostly one hot key
SELECT g, COUNT(*) AS count, AVG(amount) AS mean, AVG(rate) AS "mean, fixed for the key", AVG(unsteady) AS "mean, unsteady in the key"
FROM whales GROUP BY g

-- A hot key that is a fifth of its group, and varies far more than the rest
SELECT g, AVG(amount) AS mean FROM restless GROUP BY g

-- A hot key that varies far more than the rest of its group, but less than its table does
SELECT g, AVG(amount) AS mean, AVG(revenue - cost) AS margin, COUNT(*) FILTER (WHERE status = 'on time') / COUNT(*) AS share,
  SUM(amount) FILTER (WHERE status = 'on time') / COUNT(*) AS "total per row" FROM restless_apart GROUP BY g

-- A steady hot key that is unlike the rest of its group, under a filter
SELECT g, AVG(rate) AS mean FROM restless_apart WHERE u < 0.3 GROUP BY g

-- Percentiles of groups that are mostly one hot key
SELECT g, MEDIAN(amount) AS median, QUANTILE_CONT(amount, 0.9) AS "90th", QUANTILE_CONT(rate, 0.2) AS "20th, fixed for the key",
  QUANTILE_CONT(unsteady, 0.8) AS "80th, unsteady in the key" FROM whales GROUP BY g

-- Rare events
SELECT COUNT(*) FILTER (WHERE u < 0.0005) AS count, AVG((u < 0.001)::INTEGER) AS rate, SUM(bell) FILTER (WHERE u < 0.001) / SUM(bell) AS share,
  AVG(GREATEST(bell - 160, 0)) AS excess, AVG(bell + 1000 * GREATEST(bell - 175, 0)) AS "with a penalty" FROM spiky

-- Errors that all the rows of a key share
SELECT g, AVG(amount) AS mean FROM clustered GROUP BY g

-- Means near zero
SELECT g, AVG(noise) AS mean, SUM(bell) / SUM(noise) AS "as a divisor" FROM skewed GROUP BY g

-- Rare groups
SELECT rare, COUNT(*) AS count, AVG(price) AS mean FROM skewed WHERE rare BETWEEN 150 AND 189 GROUP BY rare

-- A filter that keeps 1 in 1,000
SELECT COUNT(*) AS count, SUM(price) AS total, AVG(pareto15) AS "Pareto mean" FROM skewed WHERE u < 0.001

-- A filter that keeps 1 in 30
SELECT g, COUNT(*) AS count, AVG(price) AS mean FROM skewed WHERE u < 0.033 GROUP BY g

-- An empty result
SELECT COUNT(*) AS count, SUM(price) AS total FROM skewed WHERE u + price < 0

-- A file sorted by time
SELECT g, SUM(amount) AS total, AVG(amount) AS mean FROM by_time WHERE day >= DATE '2026-03-01' GROUP BY g

-- A file sorted by group, with no shard key
SELECT g, SUM(amount) AS total, AVG(amount) AS mean FROM by_group GROUP BY g

-- Sharded by the group
SELECT g, SUM(amount) AS total, AVG(amount) AS mean FROM sharded_by_group GROUP BY g

-- Sharded by a Zipf key
SELECT kind, SUM(amount) AS total, AVG(amount) AS mean FROM sharded_by_group GROUP BY kind

-- Drift, into ever smaller loads
SELECT g, SUM(amount) AS total, AVG(amount) AS mean FROM drifting GROUP BY g

-- A key that grows hot over 20 loads
SELECT g, COUNT(*) AS count, AVG(amount) AS mean FROM growing GROUP BY g

-- Keys with 3 rows in each of 16 large loads that ran at once; cluster --partitions 2
SELECT g, COUNT(*) AS count, AVG(amount) AS mean FROM raced WHERE g IS NOT NULL GROUP BY g

-- Keys with 1 row in each of 30 large loads that ran at once; cluster --partitions 2
SELECT g, COUNT(*) AS count, AVG(amount) AS mean FROM raced_thinly WHERE g IS NOT NULL GROUP BY g

-- Every key in each of 8 large loads that ran at once, and a few at the very end of a range; cluster --partitions 2
SELECT g, AVG(amount) AS mean FROM raced_abreast WHERE g IS NOT NULL GROUP BY g

-- Hot NULL keys: aligned
SELECT n.g, SUM(n.amount) AS total, AVG(o.cost) AS "mean of partners" FROM nameless n LEFT JOIN orders o ON o.id = n.id GROUP BY n.g

-- LIMIT 10 of 400 equal groups
SELECT alike, AVG(bell) AS mean FROM skewed GROUP BY alike ORDER BY mean DESC LIMIT 10

-- LIMIT 3 of 200 large equal groups
SELECT id % 200 AS alike, AVG(amount) AS mean FROM busy GROUP BY id % 200 ORDER BY mean DESC LIMIT 3

-- HAVING near the top of 200 large equal groups
SELECT id % 200 AS alike, AVG(amount) AS mean FROM busy GROUP BY id % 200 HAVING AVG(amount) > 100.8

-- LIMIT 1, the lowest of 400 skewed totals
SELECT alike, SUM(price) AS total, COUNT(*) AS count FROM skewed GROUP BY alike ORDER BY total LIMIT 1

-- LIMIT 10 of unequal groups
SELECT g, SUM(bell) AS total FROM skewed GROUP BY g ORDER BY total DESC LIMIT 10

-- HAVING that few of 400 equal groups pass
SELECT alike, AVG(bell) AS mean FROM skewed GROUP BY alike HAVING AVG(bell) > 101.5

-- HAVING that none passes in the end
SELECT alike, COUNT(*) AS count FROM skewed GROUP BY alike HAVING COUNT(*) > 880 AND AVG(bell) > 0

-- max_rows shows 40 of 400 equal groups
SELECT alike, COUNT(*) AS count, AVG(bell) AS mean FROM skewed GROUP BY alike

-- max_rows shows 40 of 200 large equal groups
SELECT id % 200 AS alike, SUM(amount) AS total FROM busy GROUP BY id % 200

-- A ratio that is nearly constant
SELECT g, AVG(CASE WHEN u < 0.998 THEN 1.0 ELSE 0.0 END) AS "share of rows",
  SUM(CASE WHEN u < 0.998 THEN price ELSE 0 END) / SUM(price) AS "share of value" FROM skewed GROUP BY g

-- Percentiles
SELECT g, MEDIAN(price) AS median, QUANTILE_CONT(price, 0.99) AS "99th", MEDIAN(stars) AS "median of ties" FROM skewed WHERE g > 10 GROUP BY g

-- Variances
SELECT g, VAR_SAMP(bell) AS normal, STDDEV(price) AS "lognormal deviation", VAR_POP(pareto25) AS Pareto FROM skewed GROUP BY g

-- COUNT(DISTINCT) of the shard key
SELECT g, COUNT(DISTINCT id) AS keys, SUM(amount) / COUNT(DISTINCT id) AS "total per key" FROM growing GROUP BY g

-- Focus on the busiest of Zipf groups
SELECT g, AVG(amount) AS mean FROM busy GROUP BY g

-- Aligned join, partners in different loads: aligned
SELECT o.g, SUM(i.amount - o.cost) AS total, AVG(i.amount - o.cost) AS mean FROM items i JOIN orders o ON o.id = i.id GROUP BY o.g

-- Cached lookup: cached
SELECT t.zone, SUM(s.price * t.fee) AS total, AVG(t.fee) AS mean FROM skewed s JOIN tariffs t ON t.tariff = s.tariff GROUP BY t.zone

-- A lookup's filter, measured and carried to the sampled table: narrowed by a join
SELECT s.stars, SUM(s.price * t.fee) AS total, AVG(t.odd_fee) AS mean FROM skewed s JOIN tariffs t ON t.tariff = s.tariff
WHERE t.tariff % 30000 < 4000 GROUP BY s.stars

-- An extreme value in a lookup: cached
SELECT s.stars, SUM(t.odd_fee) AS total, AVG(t.odd_fee) AS mean FROM skewed s JOIN tariffs t ON t.tariff = s.tariff GROUP BY s.stars

-- An extreme value in a lookup, met more often: cached
SELECT SUM(t.odd_fee) AS total FROM skewed s JOIN tariffs t ON t.tariff = s.tariff % 2000

-- An extreme partner of 40 extreme rows and 4 ordinary ones: cached
SELECT AVG(c.revenue - t.odd_fee) AS margin FROM chartered c JOIN tariffs t ON t.tariff = c.tariff

-- An extreme partner whose 4 ordinary rows are in only one of 100 groups: cached; focus g 0
SELECT c.g, AVG(c.revenue - t.odd_fee) AS margin FROM chartered c JOIN tariffs t ON t.tariff = c.tariff GROUP BY c.g

-- Pareto values in a lookup: cached
SELECT s.g, AVG(t.pareto_fee) AS mean FROM skewed s JOIN tariffs t ON t.tariff = s.tariff GROUP BY s.g

-- A huge fan-out in a lookup: cached
SELECT COUNT(*) AS count, AVG(s.bell * c.fee) AS mean FROM skewed s JOIN surcharges c ON c.tariff = s.tariff

-- A costly default for rare rows with no partner: cached
SELECT AVG(COALESCE(t.fee, 50000)) AS mean FROM spiky s LEFT JOIN tariffs t ON t.tariff = s.tariff

-- A busy key with a modest fan-out, beside many NULL keys: cached
SELECT s.g, COUNT(*) AS count, SUM(l.credit) AS total FROM spiky s LEFT JOIN listeners l ON l.tariff = s.busy_tariff GROUP BY s.g

-- An extreme value in a lookup that no row joins: cached
SELECT s.g, AVG(t.odd_fee) AS mean FROM spiky s JOIN tariffs t ON t.tariff = s.tariff WHERE s.tariff <> 77 GROUP BY s.g

-- Rows at the very end of a range that alone have 9 partners: cached
SELECT f.g, AVG(f.amount * d.factor) AS mean FROM favoured f JOIN discounts d ON d.tariff = f.tariff WHERE f.g IS NOT NULL GROUP BY f.g

-- Rows at the very end of a range that alone have 9 partners, which are partitioned: partitioned
SELECT f.g, AVG(f.amount * r.factor) AS mean FROM favoured f JOIN rebates r ON r.account = f.account WHERE f.g IS NOT NULL GROUP BY f.g

-- Gathered lookup: gathered
SELECT s.g, SUM(s.price * o.fee) AS total, AVG(o.fee) AS mean FROM skewed s JOIN offers o ON o.tariff = s.tariff WHERE o.id >= 20000 GROUP BY s.g

-- Gathered lookup with a huge fan-out: gathered
SELECT o.kind, COUNT(*) AS count, AVG(s.bell - o.fee) AS mean FROM skewed s JOIN offers o ON o.tariff = s.tariff GROUP BY o.kind

-- Partitioned lookup with one huge fee: partitioned
SELECT AVG(a.odd_fee) AS mean FROM spiky s JOIN accounts a ON a.tariff = s.tariff % 5000

-- Partitioned lookup with one key of 300 rows: partitioned
SELECT s.g, COUNT(*) AS count, SUM(a.fee) AS total FROM spiky s JOIN accounts a ON a.tariff = s.busy_tariff GROUP BY s.g

-- Partitioned lookup with a huge fan-out: partitioned
SELECT o.kind, COUNT(*) AS count, AVG(s.bell - o.fee) AS mean FROM skewed s JOIN offers o ON o.tariff = s.tariff GROUP BY o.kind

-- Two partitioned lookups in a chain, with an extreme value in the far one: partitioned
SELECT t.g % 4 AS kind, SUM(b.cost * a.odd_fee) AS total FROM trips t JOIN bids b ON b.id = t.depot JOIN accounts a ON a.tariff = b.lane GROUP BY t.g % 4

-- Shuffled join, many to many: shuffled
SELECT t.g % 4 AS kind, COUNT(*) AS count, AVG(t.amount - b.cost) AS "mean near zero", SUM(t.claim * b.cost) AS "Pareto total"
FROM trips t JOIN bids b ON b.lane = t.lane AND b.region = t.region GROUP BY t.g % 4

-- Shuffled join, sparse: shuffled
SELECT t.g, COUNT(*) AS count, AVG(t.amount * b.cost) AS mean FROM trips t JOIN bids b ON b.parcel + 1 = t.parcel GROUP BY t.g

-- Shuffled join, sparse with 400 hot keys: shuffled
SELECT COUNT(*) AS count, AVG(t.amount * b.cost) AS mean FROM trips t JOIN bids b ON b.parcel + 1 = t.warm_parcel

-- Shuffled join, sparse with Zipf keys: shuffled
SELECT COUNT(*) AS count, AVG(t.amount * b.cost) AS mean FROM trips t JOIN bids b ON b.parcel + 1 = t.hot_parcel

-- Shuffled join, sparse with wide rows that wait behind key filters: shuffled
SELECT COUNT(*) AS count, AVG(GREATEST(t.amount, b.cost)) AS mean FROM trips t JOIN bids b ON b.parcel + 1 = t.warm_parcel AND t.toll <> b.cost

-- Shuffled join, groups that are mostly one hot key: shuffled
SELECT w.g, COUNT(*) AS count, AVG(w.amount * b.cost) AS mean, AVG(w.unsteady) AS "mean, unsteady in the key"
FROM whales w JOIN bids b ON b.lane = w.lane AND b.parcel % 50 = w.g GROUP BY w.g

-- Shuffled join, one key hot on both sides: shuffled
SELECT t.g % 4 AS kind, AVG(t.toll) AS "Pareto mean" FROM trips t JOIN bids b ON b.depot = t.depot GROUP BY t.g % 4

-- Shuffled join, a hub among right rows that are deferred: shuffled
SELECT t.g % 4 AS kind, COUNT(*) AS count, SUM(b.cost) AS total FROM trips t LEFT JOIN bids b ON b.depot = t.depot WHERE t.id % 20 = 0 GROUP BY t.g % 4

-- Shuffled join, outliers in short shard keys that share a join key with few partners: shuffled; cluster --partitions 1
SELECT SUM(c.amount) AS total FROM convoys c JOIN bids b ON CASE WHEN b.id < 8 THEN -1 ELSE b.parcel END = c.parcel

-- Shuffled join, right outliers that share a key with few partners, with no search: shuffled
SELECT SUM(c.cost) AS total FROM trips t JOIN charters c ON c.depot = CASE WHEN t.id < 4 THEN -2 ELSE t.lane END

-- Shuffled join, a right side that is read by keys and has a heavy tail, with no search: shuffled
SELECT c.kind, COUNT(*) AS count, AVG(c.claim) AS "Pareto mean", SUM(t.amount * c.claim) AS total FROM trips t JOIN charters c ON c.parcel = t.depot GROUP BY c.kind

-- Shuffled join, extremes that only an expression makes: shuffled
SELECT AVG(s.bell / NULLIF(s.hours, 0) * b.cost) AS quotient, AVG(EXP(s.growth) * b.cost) AS "EXP", SUM(s.price * s.quantity) AS product,
  AVG(CASE WHEN s.u < 0.0001 THEN 2000 ELSE 1 END * s.bell) AS "rare CASE" FROM spiky s JOIN bids b ON b.lane = s.lane AND b.parcel % 50 = s.g

-- Shuffled join, values that are huge only for small groups: shuffled
SELECT u.g, AVG(u.amount) AS mean FROM unalike u JOIN bids b ON b.lane = u.lane AND b.parcel % 100 = u.depot GROUP BY u.g

-- Shuffled join, a hot key that varies far more than the rest of its group: shuffled
SELECT r.g, AVG(r.amount) AS mean FROM restless r JOIN bids b ON b.lane = r.lane AND b.region = r.region GROUP BY r.g

-- Shuffled join, many to many, focused by the analyst: shuffled; focus g 12 25 38
SELECT t.g, COUNT(*) AS count, AVG(t.amount * b.cost) AS mean FROM trips t JOIN bids b ON b.lane = t.lane AND b.region = t.region GROUP BY t.g

-- Shuffled join, sparse, focused by the analyst: shuffled; focus g 2 5 9
SELECT t.g, COUNT(*) AS count, AVG(t.amount + b.cost) AS mean FROM trips t JOIN bids b ON b.parcel + 1 = t.parcel GROUP BY t.g

-- A date plus a number of days
SELECT AVG(paid - (sent + days)) AS late, SUM(paid - (sent + days)) AS total, AVG(EXTRACT(YEAR FROM sent + days)) AS yr FROM terms

-- A capped division by zero
SELECT AVG(LEAST(pay / hours, 100000)) AS rare, AVG(LEAST(pay / often, 100)) AS often, SUM(LEAST(pay / often, 100)) AS total FROM rates

-- A median of quotients, some 0/0
SELECT MEDIAN(wins / tries) AS median FROM attempts

-- Keys with no partner, grouped by the partner's key: aligned
SELECT m.id, COUNT(*) AS count, SUM(v.amount) AS total FROM visits v LEFT JOIN members m ON m.id = v.id WHERE v.id >= 10 GROUP BY m.id

-- One restless key among steady ones, cut into blocks
SELECT g, AVG(failed::INTEGER) AS rate, AVG(reading) AS mean FROM sensors GROUP BY g

-- A restless hot key of 250 rows
SELECT g, AVG(amount) AS mean FROM twitchy GROUP BY g

-- An outlier in a lookup that has its own fan-out: cached
SELECT b.g, SUM(x.price) AS total, AVG(x.price) AS mean FROM buys b
LEFT JOIN (SELECT p.product, p.price FROM products p JOIN kits k ON k.kit = p.kit) x ON x.product = b.product WHERE b.id < 400000 GROUP BY b.g

-- Products of means near zero
SELECT g, AVG(x) * AVG(y) AS product, AVG(x) * AVG(x) AS square FROM drifts GROUP BY g

-- Two tables with the same shard key, joined on another column: shuffled
SELECT COUNT(*) AS count FROM twins a JOIN twins2 b ON a.ref = b.ref

-- LIMIT under an order that begins with a key
SELECT region, alike, AVG(bell) AS mean FROM crowd GROUP BY region, alike ORDER BY region, mean DESC LIMIT 3

-- LIMIT by an estimate after a tie
SELECT alike, AVG(bell) AS mean FROM crowd GROUP BY alike ORDER BY MAX(bell) DESC, mean DESC LIMIT 3

-- LIMIT by a comparison
SELECT alike, AVG(bell) AS mean FROM crowd GROUP BY alike ORDER BY AVG(bell) > 56 DESC, alike LIMIT 3

-- HAVING with IN
SELECT alike, AVG(bell) AS mean FROM crowd GROUP BY alike HAVING ROUND(AVG(bell)) IN (56, 57, 58, 59, 60, 61)

-- The lowest 5 of 400 equal counts
SELECT alike, COUNT(*) AS n FROM crowd GROUP BY alike ORDER BY n, alike LIMIT 5

-- Shares of the total; keys 1
SELECT g, SUM(price) / SUM(SUM(price)) OVER () AS share, SUM(claim) / SUM(SUM(claim)) OVER () AS "Pareto share",
  SUM(bell) / SUM(SUM(noise)) OVER () AS "of a total near zero" FROM ledger GROUP BY g

-- A share that is nearly all, but for a group that is seldom met; keys 0
SELECT SUM(CASE WHEN kind = 'common' THEN total ELSE 0 END) / SUM(total) AS share, SUM(total) FILTER (WHERE kind = 'common') / SUM(total) AS filtered,
  SUM(total) AS total, MAX(mean) AS "greatest mean", COUNT(*) AS kinds FROM (SELECT kind, SUM(fee) AS total, AVG(fee) AS mean FROM ledger GROUP BY kind) t

-- This month against last; keys 1
SELECT month, total - LAG(total) OVER w AS change, total / LAG(total, 12) OVER w AS "year on year", SUM(total) OVER w AS running,
  AVG(total) OVER (ORDER BY month ROWS 2 PRECEDING) AS moving
FROM (SELECT date_trunc('month', day)::DATE AS month, SUM(price) AS total FROM ledger GROUP BY 1) t WINDOW w AS (ORDER BY month)

-- Each month of the year against all twelve; keys 1
SELECT month(day) AS month, AVG(price) - AVG(AVG(price)) OVER () AS "above the mean of means", SUM(claim) / MAX(SUM(claim)) OVER () AS "share of the greatest"
FROM ledger GROUP BY 1

-- Windows over groups of which many are unseen; keys 1
SELECT customer, LAG(n) OVER w AS "row before", SUM(n) OVER w AS running, SUM(n) OVER (ORDER BY customer DESC) AS "from the far end", AVG(n) OVER () AS mean
FROM (SELECT customer, COUNT(*) AS n FROM ledger GROUP BY 1) t WINDOW w AS (ORDER BY customer)

-- Ranks of unequal groups; keys 1
SELECT g, RANK() OVER (ORDER BY SUM(price) DESC) AS rank, SUM(price) AS total FROM ledger GROUP BY g

-- The top 3 ranks of 400 equal groups; keys 1
SELECT * FROM (SELECT alike, RANK() OVER (ORDER BY AVG(bell) DESC) AS rank, AVG(bell) AS mean FROM ledger GROUP BY alike) t WHERE rank <= 3

-- The best of 40 equal groups in each of 10 partitions; keys 1
SELECT alike, SUM(bell) AS total FROM ledger GROUP BY alike QUALIFY ROW_NUMBER() OVER (PARTITION BY alike % 10 ORDER BY SUM(bell) DESC) = 1

-- Groups above the mean of 400 equal ones; keys 1
SELECT alike, SUM(bell) AS total FROM ledger GROUP BY alike HAVING SUM(bell) > (SELECT 1.07 * SUM(bell) / 400 FROM ledger)

-- Aggregates of 400 equal groups; keys 0
SELECT MAX(total) AS greatest, MIN(mean) AS "least mean", AVG(total) AS mean, SUM(seldom) AS "total of some that are NULL",
  COUNT(seldom) AS "how many are not" FROM (SELECT alike, SUM(bell) AS total, AVG(bell) AS mean, SUM(seldom) AS seldom FROM ledger GROUP BY alike) t

-- A total of the groups that pass a HAVING; keys 1
SELECT g, SUM(price) AS total, SUM(SUM(price)) OVER () AS "of all that pass" FROM ledger GROUP BY g HAVING COUNT(*) > 4000

-- ROLLUP with NULL keys; keys 3
SELECT mode, g, GROUPING(mode, g) AS level, SUM(claim) AS "Pareto total", AVG(price) AS mean, COUNT(*) AS count FROM ledger GROUP BY ROLLUP (mode, g)

-- A CTE joined to itself; keys 1
WITH t AS (SELECT g, year(day) AS y, SUM(price) AS total, AVG(noise) AS noise FROM ledger GROUP BY 1, 2)
SELECT a.g, a.total / b.total AS growth, a.total - b.total AS change, a.noise / b.noise AS "ratio of means near zero"
FROM t a JOIN t b ON a.g = b.g AND a.y = 2026 AND b.y = 2025

-- A join of two tables' groups; keys 1
SELECT a.g, a.total / b.total AS ratio, a.total - COALESCE(b.total, 0) AS difference
FROM (SELECT g, SUM(price) AS total FROM ledger GROUP BY g) a LEFT JOIN (SELECT g, SUM(price) AS total FROM skewed WHERE u < 0.01 GROUP BY g) b ON a.g = b.g

-- Groups joined to a small table, and summed again; keys 1
SELECT t.zone, SUM(s.total) AS total, SUM(s.total) / SUM(s.n) AS mean, SUM(s.total * t.fee) AS weighted
FROM (SELECT tariff, SUM(price) AS total, COUNT(*) AS n FROM skewed GROUP BY tariff) s JOIN tariffs t ON t.tariff = s.tariff GROUP BY t.zone

-- UNION ALL of two tables; keys 1
SELECT g, SUM(price) AS total, AVG(price) AS mean FROM (SELECT g, price FROM ledger UNION ALL SELECT g, pareto15 FROM skewed ) t GROUP BY g

-- FULL JOIN; keys 1
SELECT o.g, COUNT(*) AS count, SUM(COALESCE(i.amount, 0) - COALESCE(o.cost, 0)) AS total FROM items i FULL JOIN orders o ON o.id = i.id GROUP BY o.g

-- Shares of a shuffled join: shuffled; keys 1
SELECT t.g, SUM(t.amount * b.cost) / SUM(SUM(t.amount * b.cost)) OVER () AS share FROM trips t JOIN bids b ON b.lane = t.lane AND b.region = t.region GROUP BY t.g

-- COUNT(DISTINCT) of other columns; keys 1
SELECT g, COUNT(DISTINCT customer) AS "Zipf values", SUM(price) AS total FROM ledger GROUP BY g

-- COUNT(DISTINCT) of a column with few values; keys 1
SELECT g, COUNT(DISTINCT alike) AS "even values" FROM ledger GROUP BY g

-- COUNT(DISTINCT) of two columns, beside a median; keys 1
SELECT g, COUNT(DISTINCT customer) AS "Zipf values", COUNT(DISTINCT id) AS "shard keys", MEDIAN(price) AS median FROM ledger GROUP BY g

-- ROLLUP of what takes no two steps; keys 2
SELECT g, GROUPING(g) AS level, STDDEV(bell) AS deviation, MEDIAN(price) AS median FROM ledger GROUP BY ROLLUP (g)

-- An aggregate for each key, and then over the keys: each shard key; keys 1
SELECT g, AVG(total) AS "mean total", AVG(mean) AS "mean of means", COUNT(*) FILTER (WHERE total > 10) AS large, AVG(n) AS "mean rows"
FROM (SELECT id, g, SUM(amount) AS total, AVG(amount) AS mean, COUNT(*) AS n FROM baskets GROUP BY id, g) t GROUP BY g

-- Keys that pass a HAVING, by their number of rows: each shard key; keys 1
SELECT LEAST(n, 12) AS n, COUNT(*) AS keys, SUM(total) AS total
FROM (SELECT id, COUNT(*) AS n, SUM(amount) AS total FROM baskets GROUP BY id HAVING SUM(amount) > 3) t GROUP BY 1

-- Percentiles of the keys' totals: each shard key; keys 1
SELECT g, MEDIAN(total) AS median, QUANTILE_CONT(total, 0.9) AS "90th" FROM (SELECT id, g, SUM(amount) AS total FROM baskets GROUP BY id, g) t GROUP BY g

-- Rows joined to their keys' totals, of which some are hot: for each (
SELECT o.g, AVG(t.total) AS "mean total", SUM(COALESCE(t.total, 0) - o.cost) AS margin, AVG(t.mean) AS "mean of means", COUNT(*) AS count,
  SUM(t.total * o.cost) AS weighted FROM orders o LEFT JOIN (SELECT id, SUM(amount) AS total, AVG(amount) AS mean FROM items GROUP BY id) t ON t.id = o.id GROUP BY o.g

-- Rows above their own key's mean: for each (
SELECT g, COUNT(*) AS count, SUM(amount) AS total FROM baskets a WHERE amount > (SELECT AVG(amount) FROM baskets b WHERE b.id = a.id) GROUP BY g

-- A left join to groups that may pass a HAVING; keys 1
SELECT a.alike, a.total, a.total - COALESCE(b.total, 0) AS difference FROM (SELECT alike, SUM(bell) AS total FROM ledger WHERE alike < 40 GROUP BY 1) a
LEFT JOIN (SELECT alike, SUM(bell) AS total FROM skewed GROUP BY 1 HAVING COUNT(*) > 750) b ON a.alike = b.alike

-- Rows above the mean; keys 1
SELECT g, COUNT(*) AS count, SUM(claim) AS total FROM ledger WHERE claim > (SELECT AVG(claim) FROM ledger) GROUP BY g

-- Rows above their own group's mean; keys 1
SELECT g, COUNT(*) AS count, AVG(price) AS mean FROM ledger a WHERE price > (SELECT AVG(price) FROM ledger b WHERE b.alike = a.alike) GROUP BY g

-- A quotient whose outliers are none of its columns': quotients
SELECT g, AVG(cost / miles) AS mean, STDDEV_SAMP(cost / miles) AS spread, SUM(cost / miles) / SUM(fee) AS ratio FROM hauls GROUP BY g

-- The mean alone of such a quotient: quotients
SELECT g, AVG(cost / miles) AS mean FROM hauls GROUP BY g

-- Correlations and regressions
SELECT g, CORR(follower, bell) AS correlation, CORR(noise, bell) AS "of none", COVAR_POP(claim, bell) AS "Pareto covariance", REGR_SLOPE(follower, bell) AS slope,
  REGR_INTERCEPT(follower, bell) AS intercept FROM ledger GROUP BY g

-- A projection of sorted rows, with outliers in hot partners: from projection
SELECT g, AVG(paid - excess) AS margin, SUM(paid * cover) AS product, COUNT(*) AS count
FROM claims c JOIN policies p ON p.id = c.policy WHERE day >= DATE '2026-01-20' GROUP BY g

-- A projection's rows that have no partner: from projection
SELECT SUM(CASE WHEN cover IS NULL THEN paid ELSE 0 END) AS uncovered, AVG(excess) AS mean FROM claims c LEFT JOIN policies p ON p.id = c.policy

-- A projection that follows a trickle of unalike loads: from projection
SELECT SUM(premium) AS total, AVG(premium + excess) AS mean, COUNT(*) AS count FROM renewals r JOIN policies p ON p.id = r.policy

-- A dealt table, each of whose groups lies in one partition: dealt at random
SELECT route, SUM(fare) AS total, AVG(fare - excess) AS margin, COUNT(*) AS count FROM crossings t JOIN policies p ON p.id = t.policy GROUP BY route

-- Small loads and corrections that are unlike their table, and alone have some groups
SELECT g, COUNT(*) AS count, SUM(price) AS total, AVG(claim) AS "Pareto mean", AVG(fare) AS "corrected mean" FROM trickled GROUP BY g

-- A filter that only small loads pass
SELECT COUNT(*) AS count, SUM(price) AS total, AVG(fare) AS mean FROM trickled WHERE g > 30

-- Rows as squares, in thousands of Zipf groups: dealt at random
SELECT lane, COUNT(*) AS count, AVG(bell) AS mean, AVG(price) AS "drifting mean", SUM(claim) AS "Pareto total" FROM routed GROUP BY lane

-- Rows as squares, with errors and with values that are huge only for small groups: dealt at random
SELECT lane, AVG(errors) AS "mean of errors", AVG(fee) AS mean FROM routed GROUP BY lane

-- Rows as squares, where one group has most rows: dealt at random
SELECT depot, SUM(bell) AS total, SUM(price) / SUM(bell) AS ratio FROM routed WHERE kind > 0 GROUP BY depot

-- Rows as squares, in groups that each lie in one band of time: dealt at random
SELECT batch, COUNT(*) AS count, AVG(price) AS mean FROM routed GROUP BY batch

-- Rows as squares, and LIMIT 10 of 2,000 equal groups: dealt at random
SELECT alike, AVG(bell) AS mean FROM routed GROUP BY alike ORDER BY mean DESC LIMIT 10

-- Rows as squares, with a partner's columns: dealt at random
SELECT lane, AVG(price - excess) AS margin, SUM(bell * cover) AS product FROM routed r JOIN policies p ON p.id = r.policy GROUP BY lane

-- A total over a list of like groups, which an estimate may have picked: dealt at random
SELECT COUNT(*) AS count, SUM(bell) AS total FROM routed WHERE alike IN (3, 141, 592, 653, 589, 793, 238, 462, 643, 383, 279, 502, 884, 197)

-- An order by value, under a filter for one corrected value: dealt at random; ordered
SELECT kind, COUNT(*) AS count, AVG(price) AS mean, SUM(claim) AS "Pareto total", AVG(fee) AS fee FROM routed WHERE lane = 12 GROUP BY kind

-- An order by value, under a list of busy and rare texts: dealt at random; ordered
SELECT customer, COUNT(*) AS count, AVG(price) AS mean FROM routed WHERE customer IN ('c1', 'c2', 'c9', 'c40', 'c300', 'c2500') GROUP BY customer

-- An order by value, focused by the analyst: dealt at random; ordered; focus lane 3 12 25 380
SELECT lane, COUNT(*) AS count, AVG(price) AS mean, AVG(fee) AS fee FROM routed GROUP BY lane

-- An order by value, paced and focused by the engine: dealt at random; ordered; paced
SELECT lane, AVG(amount) AS mean, SUM(amount) AS total FROM freighted GROUP BY lane

-- Paced, and usable after a small first round; paced
SELECT AVG(amount) AS mean, SUM(amount) AS total FROM plenty

-- Paced, and harder than its plan expects; paced
SELECT SUM(CASE WHEN g > 32 THEN amount ELSE 0 END) AS total FROM plenty

-- Paced, with many groups; paced
SELECT g, AVG(amount) AS mean FROM plenty GROUP BY g

-- Paced, with thousands of groups; paced
SELECT lane, AVG(amount) AS mean, COUNT(*) AS n FROM plenty GROUP BY lane

-- Paced, and usable after a few strides of one run, in pairs; paced
SELECT SUM(CASE WHEN g > 31 THEN amount ELSE 0 END) AS total, AVG(amount) AS mean FROM hauled

-- Paced, and usable after a few strides of one run, with rows as squares; paced
SELECT lane, AVG(amount) AS mean FROM hauled GROUP BY lane

-- Paced, with large keys; paced
SELECT g, AVG(amount) AS mean, SUM(amount) AS total FROM bulky GROUP BY g

-- Sums over the means of 400 groups; keys 0
SELECT AVG(price) AS "mean of lognormal means", AVG(claim) AS "of Pareto means", SUM(bell * n) AS "means times counts", AVG(LN(n)) AS "mean logarithm"
FROM (SELECT alike, AVG(price) AS price, AVG(claim) AS claim, AVG(bell) AS bell, COUNT(*) AS n FROM ledger GROUP BY alike) t

-- A mean of 300 means, where keys with many rows are cheaper; keys 0
SELECT AVG(price) AS mean, AVG(bulk) AS share FROM (SELECT lane, AVG(price) AS price, AVG(is_bulk::INTEGER) AS bulk FROM journeys GROUP BY lane) t

-- The total of a bid with uneven loads; keys 0
SELECT SUM(b.loads * t.price) AS lognormal, SUM(b.loads * t.claim) AS "Pareto", SUM(b.loads * t.bell) AS normal
FROM tender b JOIN (SELECT alike, AVG(price) AS price, AVG(claim) AS claim, AVG(bell) AS bell FROM ledger GROUP BY alike) t ON t.alike = b.alike

-- An index on a fixed basket; keys 1
SELECT half, SUM(b.bell * a.n) / SUM(a.bell * a.n) AS normal, SUM(b.price * a.n) / SUM(a.price * a.n) AS lognormal
FROM (SELECT alike, AVG(bell) AS bell, AVG(price) AS price, COUNT(*) AS n FROM ledger WHERE day < '2026-01-01' GROUP BY 1) a
JOIN tender USING (alike)
JOIN (SELECT alike, month(day) > 6 AS half, AVG(bell) AS bell, AVG(price) AS price FROM ledger WHERE day >= '2026-01-01' GROUP BY 1, 2) b USING (alike) GROUP BY half

-- Like for like, from one sample; keys 0
SELECT SUM(n * a) / SUM(n * b) AS ratio, AVG(a - b) AS gap FROM (SELECT alike, COUNT(*) FILTER (WHERE g = 1) AS n,
  AVG(bell) FILTER (WHERE g = 1) AS a, AVG(bell) FILTER (WHERE g > 1) AS b FROM ledger GROUP BY alike) t

-- Concentration among groups of which many are unseen; keys 1
SELECT half, SUM(n * n) / (SUM(n) * SUM(n)) AS "of counts", SUM(POWER(total, 2)) / POWER(SUM(total), 2) AS "of Pareto totals"
FROM (SELECT alike < 20 AS half, customer % 400, COUNT(*) AS n, SUM(claim) AS total FROM ledger WHERE alike < 40 GROUP BY 1, 2) t GROUP BY half

-- Squares of groups that are nearly all unseen; keys 0
SELECT SUM(n * n) AS squares FROM (SELECT id // 40, COUNT(*) AS n FROM ledger WHERE id < 30000 GROUP BY 1) t

-- Rows against the mean of their partition; keys 1
SELECT g, AVG(relative) AS relative FROM (SELECT g, price / AVG(price) OVER (PARTITION BY alike, mode) AS relative FROM ledger ) t GROUP BY g

-- Each key's first and last times: each shard key; keys 1
SELECT g, AVG(EXTRACT(epoch FROM ended - began)) AS seconds, AVG(least * most) AS "least times most", AVG(most / least) AS "most over least"
FROM (SELECT id, g, MIN(moment) FILTER (WHERE stage = 0) AS began, MAX(moment) FILTER (WHERE stage = 3) AS ended, MIN(price) AS least, MAX(price) AS most
  FROM journeys GROUP BY 1, 2) t GROUP BY g

-- Each key's last row: each shard key; keys 1
SELECT stage, COUNT(*) AS count, AVG(price) AS mean, SUM(claim) AS "Pareto total"
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY moment DESC, serial) AS place FROM journeys ) t WHERE place = 1 GROUP BY stage

-- Cohorts by each key's first day: for each (
SELECT day(t.began) AS cohort, COUNT(*) AS count, AVG(o.cost * t.worst) AS mean
FROM orders o JOIN (SELECT id, MIN(moment) AS began, MAX(claim) AS worst FROM journeys GROUP BY id) t ON t.id = o.id GROUP BY 1

-- EXISTS and IN as values: one row for each
SELECT g, AVG((EXISTS (SELECT 1 FROM items i WHERE i.id = o.id AND i.amount > 12))::INTEGER) AS share,
  SUM(CASE WHEN o.id IN (SELECT id FROM journeys WHERE claim > 20) THEN cost END) AS total FROM orders o GROUP BY g

-- A divisor of both signs that is never zero
SELECT g, AVG(claim / price) AS mean FROM journeys GROUP BY g

-- Stopping at the sign of a small difference; until sign
SELECT AVG(bell) - 99 AS difference FROM skewed

-- Stopping at the sign of a skewed difference; until sign
SELECT AVG(price) - 1.75 AS difference FROM skewed

-- Stopping at a width, where few rows make a total; until ±300
SELECT COUNT(*) FILTER (WHERE u < 0.002) AS count, SUM(price) FILTER (WHERE u < 0.0005) AS total FROM skewed
