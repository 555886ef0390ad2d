# Spaced lists, open spans, and a repeated load (OF08, OF09, OF16, RF07)

**Found by.** Model testers of the operator's tools and of the core.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| OF08 | One list from three JSON files made three groups. | Its text was stored with the file's spacing and escapes. | A `JSON` column stores it without, and with every digit. A column of texts, as earlier releases made, is as before. |
| OF09 | The years `2019-` loaded as -2019. | A trailing minus was always a sign. | Whole numbers are refused if their only unusual spelling is that of a year with a dash. |
| OF16 | pandas's default JSON loaded as one row, with the columns `id.0`, `id.1` and so on. | It is one object. | A lone object whose fields all go by numbers is refused. |
| RF07 | A repeat of a load that had added a column was refused after two more changes of columns. | Such a load has the very version of its change, and only later ones were remembered. | That version counts. |

**Tests.** `OF08`, `OF09` and `OF16` in tests/defects/test_lookalikes.py, and `RF07` in test_later_loads.py.

**Cost.** A list that has a space is written anew as it loads.
