# Guesses of a load that went too far (FE05 to FE11)

**Found by.** A model tester of the fixes of loading. All but FE06 and FE11 were caused by those fixes.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| FE08 | Every `Subtotal` loaded as data if the first was a distinct count. | Any word for totals was a name if its amount was within a fifth of its group's range. | Only `Total` is, and only below the whole group, where no sum, average or distinct count lies. |
| FE09 | With `--decimal comma --null 999`, `999.000` was NULL. | The point was taken for a decimal mark in any notation. | The value is read in its column's notation first. |
| FE10 | awk's `1.23457e+11` fitted a `BIGINT`. | Only a capital E was refused. | So is a number of five digits or more that needs zeros added, and any from 1e15 up. |
| FE05 | Payments that settle the invoices above were refused as totals. | A subtotal could have any values beside its missing key. | Before that key it may have one label of its own, and no more. |
| FE11 | A feed that filled a block each second never passed its turn on. | Each block began the count of its waiting anew. | Only a new turn does. |

**Tests.** tests/defects/test_lookalikes.py, and `FE11` in test_load_turns.py.

**Cost.** A subtotal that has both a row number and a label with no word for totals loads as data. A load that passes its turn on may cut a block short.

**What is left**, with tests in test_open_files.py:

- FE08: a brand `Total` that is not the cheapest of its first group is refused again. It has the shape of a distinct count, and loading those is worse.
- FE07: `2.5, 2.10, 2.25, 3.2` are as likely versions as rates. Undoing the refusal would silently merge the versions 2.1 and 2.10, which is worse.
- LC02: `Our staff`, an empty line, `Ada` and `Bo` have the shape of a title above the header `Name` and one row. Without the refusal, such a header would load as a row.
- PG03: a row `paid` that equals the bills above it, with no date, has the shape of a subtotal in a word that is not known. Without the refusal, such a report would count twice.

FE06 has [a fix of its own](one-load-forgot-another.md).
