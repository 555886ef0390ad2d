# A Parquet footer could still abort its reader

**How it showed.** With the footer's first field marked as a text, a deep schema or a list of two billion row groups got past the
check of L04.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The check skips a field by the type that it says, and the library reads it by the type that it ought to have.

**Fix.** Every field that the format knows must have the type that the format gives it.

**Test.** `test_L04_a_footer_cannot_hide_` in tests/defects/test_lake.py.

**Cost.** A file whose footer has a field of the wrong type is refused. The table of fields must follow the library's when that
learns a new one.

**Who tried to break it.** A second engineer, who did not write it, loaded 700 files with a mistyped field, a huge count or deep nesting in the footer or a page. None ended the process. [A page's header](a-page-that-hides-its-size.md) could be read two ways.
