# KI12: a `DROP` that was sent again took a restored table

**Found by.** A model tester of the operator's tools.

**How it showed.** A job ran `DROP TABLE IF EXISTS t`, which found nothing, and `CREATE TABLE t`, each under an id. The table got more rows, and was restored by name into a new cluster. When the job was sent again, it dropped the table and made it anew.

**Promise.** A table from a backup has the ids of its statements as saved (docs/versions.md), and the id of a `DROP` stays used for good (docs/http.md).

**Cause.** `subject_of` in crates/query/src/coordinator/repeats.rs gives a `Write::Nothing` no table, and a restore by name brings only the ids of its tables. By the code, it leaves out those of grants too.

**Fix.** A restore by name also brings the ids of the statements that found no such table, or found it there already.

**Test.** `KI12` in tests/defects/test_operators_again.py. Its control restores the whole backup.
