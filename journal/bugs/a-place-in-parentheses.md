# `ORDER BY (1)` sorted by nothing, and an empty list was a NULL

**How it showed.** `ORDER BY $1 DESC LIMIT 2` gave any two rows. `id NOT IN (0, $1)` with an empty list gave none.

**Found by.** A tester of the clients.

**Cause.** A parameter is written in parentheses, where DataFusion takes a number for a constant. An empty list is written as a subquery with no rows, which
anywhere but after IN is a NULL.

**Fix.** The parentheses are dropped from a place or a name. An empty list is refused unless it follows IN.

**Test.** `test_a_place_in_parentheses_orders_the_rows`, `test_an_empty_list_never_stands_for_a_null` in `tests/defects/test_drivers.py`.

**Cost.** That refusal.

**Who tried to break it.** A second tester ordered by places and names in parentheses, in unions, subqueries and windows and by a parameter, and put empty lists
in seven places. No answer was wrong.
