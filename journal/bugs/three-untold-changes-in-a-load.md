# Three small changes that a load did not tell of

**How it showed.** Under `--type p=JSON` the string `"abc"` was stored as `abc`, so `p->>'c'` failed, and `"123"` equalled `123`. A `""` among JSON's numbers became NULL
without a word. And `../other/a.csv`, named from a folder `year=2025`, got that year.

**Found by.** An engineer who compared loads with what the files' own readers give.

**Cause.** JSON was only another name for VARCHAR. An empty value was passed over, as in CSV. Every step of a path was read, even one that `..` undoes.

**Fix.** A string in such a column is stored as the file has it. The load remarks on `""`, and the documents say so. A folder that a path leaves again gives nothing.

**Test.** `test_a_string_keeps_its_quotes_`, `test_a_load_says_that_an_empty_` and `test_a_folder_that_a_path_leaves_` in tests/defects/test_lake.py.

**Cost.** JSON that a file has inside a string needs `--type p=VARCHAR` to be unwrapped. A table does not remember that a column is JSON, so each load needs the flag.
An earlier release's workers still drop the quotes, and so have the parts of a long load that such a release began.

**Who tried to break it.** A second engineer, who did not write it, named JSON in other cases, for an inner field, and with `--rename`, `--where` and `--null`, for CSV and Parquet too, and
tried six paths with `..`, `.` and a link. Nothing that loaded before was refused. A `..` after a link is undone by name, so the file gets the folders of the path and not those that it lies
in, as before.
