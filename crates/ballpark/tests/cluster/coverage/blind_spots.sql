-- Cases as in cases.sql, which are known to fall short: nothing that Ballpark can afford to know tells them from
-- ordinary data. They are measured, and not judged.

-- A difference that is extreme in only one of 100 groups; focus g 30
SELECT g, AVG(revenue - cost) AS margin FROM sly GROUP BY g

-- A hot key that varies far more than the rest of its group, but less than the groups differ
SELECT g, AVG(amount) AS mean FROM restless_apart GROUP BY g

-- An extreme partner of 40 extreme rows and 4 ordinary ones: cached
SELECT AVG(c.revenue - t.odd_fee) AS margin FROM chartered c JOIN tariffs t ON t.tariff = c.tariff

-- Keys with 3 rows in each of 16 large loads that ran at once; cluster --partitions 2
SELECT g, COUNT(*) AS count, AVG(amount) AS mean FROM raced WHERE g IS NOT NULL GROUP BY g
