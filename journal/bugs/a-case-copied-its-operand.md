# Planning a CASE copied its operand for each branch

A join to `VALUES` by several keys becomes a `CASE` with a branch for each row, whose operand has a branch for each value of each key. To bound a sum, `plan/online/ends` noted for each branch
that the operand equals its value, as a copy of both. That [once grew a coordinator to 50 GB](../checks/the-second-growth.md#the-first-full-run), and was bounded only for windows and subqueries.

The notes now refer to the expression, and a branch's earlier tests are a slice of it. A second square then showed, in time alone: a divisor was tested against the join's `IN` list with one walk through the operand for each item.

`EXPLAIN` of a sum over a join by two keys. These are single runs on a crowded host, and the two later builds are lightly optimised.

| Build | A product, 1,500 rows | A quotient, 800 rows | A quotient, 1,500 rows |
|---|---|---|---|
| Before | A peak of 2,146 MiB, from 141 | Not run | No answer in 120 s |
| No copies | Under 400 MiB more | 14.7 s | Its test took 88 s |
| And one walk for a list | 0.18 s, and a peak of 219 MiB | 0.18 s | 0.36 s |

The bound in `plan/nested/inline` on the product of a window's keys and rows stays. Beyond it a query runs exactly. It could probably go, but whether so long a `CASE` is worth sending with each task has not been measured.
