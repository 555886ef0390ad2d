# Numbers were stored as texts, and 27.50 as 28

JU04. Found by a model that tried the product as a new user.

**How it showed.** A bid's empty column loaded as `VARCHAR`, an `UPDATE` filled it with rates, and the `MAX` of 950 and 4,200 was 950. Fees that were all whole loaded as `BIGINT`, and
`SET fee = 27.50` stored 28.

**Cause.** A change casts each value to its column, and only some types had a guard.

**Fix.** Two more guards. A number or a time is refused for a column of texts. A constant or a parameter with a fraction is refused for a column of integers. Nothing records whether a
column's type was guessed, so both hold for declared columns too. What is computed from a row, such as `fee * 1.1`, is still rounded, as the manual says.

**Test.** `JU04` in `tests/defects/test_first_week.py`, and `test_clauses.py`. A case of `sql/types.sql` stored 1.50 as a text and 2.5 as an integer, and now casts the one and has a whole other.
One in `test_session_zone.py` now casts the instant that it stores as a text.
The case `postcode` of `Q03`, in `test_sql.py`, stored 90210 as a text, which this fix refuses. It casts the number, and a test beside it holds that a bare one is refused among texts as it is alone.

**Cost.** A program that counts on either must cast or round.
