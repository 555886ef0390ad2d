# N11: bounds narrowed while the fraction read stood still

**Found by.** The checker of the promises, [once in 2,565 queries](../checks/the-check-of-48092438.md).

**How it showed.** A count of 16, between 1 and 82, became exactly 1 in the next update, and both said that 6.25% had been read. On 4 million rows with twenty groups of one row, `until` 5% did so in 3 runs of 8.

**Cause.** A focused round looks for its groups' rows, and the fraction counts the rows that it finds. One that finds none still shows that the groups have no more. The bounds were right,
but a client could not tell them from bounds that narrow on missing data.

**Fix.** A round that has added no row is not estimated. The least round of all rows follows it, and one update shows both. To count rows as read that were only searched was dropped, since the fraction would then be untrue.

**Cost.** Such a query reads one more stride before it shows its rare groups or stops. On a table of a few million rows that can be as much as it had read until then.

**Test.** `N11` in tests/defects/test_sound_requests.py.
