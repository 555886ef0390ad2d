# Codes such as `038.9` lost their zero

**How it showed.** A column of CSV with `038.9` and `38.9`, or `0123E4` and `1230000`, was guessed DOUBLE, and the codes fell into one group.

**Found by.** An engineer who compared loads with what the files' own readers give.

**Cause.** Only a run of digits was taken for a code.

**Fix.** Any number that starts with a zero and another digit is one.

**Test.** `test_a_code_with_a_point_` in tests/defects/test_lake.py.

**Cost.** A padded amount such as `007.50` needs `--type`, even for a table that exists, as `007` did already.

**Who tried to break it.** A second engineer, who did not write it, loaded eight columns of codes and amounts, two of them into tables that existed too. Codes kept their zero, even after
30,000 rows. But `-038.9` and `+038.9` still lose it. And one padded amount now makes a guessed column text, where it was DOUBLE.
