# A `RESTORE` left the retention counting from days that it had taken out

**How it showed.** A wrongly dated load bridged the gap to a stray row, and the true rows expired. A restore to before that load brought them back, and they expired again.

**Found by.** A model tester of writes (JW18).

**Cause.** The count was treated as a setting, though it follows from the rows.

**Fix.** Each version notes where the count stood when it was made, and a restore puts it there. That also takes back a mistaken `newest_day`.

**Test.** `JW18` in tests/defects/test_taking_back.py, and `a_mistaken_confirmation` in test_versions_in_doubt.py.

**Cost.** A few bytes in the checkpoint whenever the count has moved. A confirmation that came after the version must be given again. For a version from format 18 the count begins anew at the oldest day.
