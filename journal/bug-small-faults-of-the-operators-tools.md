# Small faults of the operator's tools

**Found by.** A tester of those tools. All are open, and no fix was tried. None loses a row or gives a wrong answer.

| How it showed | Cause | Test |
|---|---|---|
| The catalog was lost just after a backup, and caught up from the workers. That folder then refused every backup, as another cluster's. | A backup may be of a version that no mirror has yet, such as a compaction's. The cluster has then truly parted from it. | `test_a_backups_folder_takes_another_*` |
| `REVOKE SELECT ON "from" ..` is refused as `bad_sql`. `"table"` and `"view"` need `ON TABLE` before them. | The words of a grant lose their quotes. | `test_a_table_that_is_named_like_a_keyword_*` |
| A long load that was interrupted under the last release begins again after the upgrade. It counts once, but its old `t (loading ..)` stays until it is dropped. | Its key is made in another way. | None: it takes that release. |
| `retire` of a coordinator once ended with "there is no worker", though it had taken effect. | By reading: it is sent again after 1.5 s of silence. | None: seen once. |
| `retire` of a coordinator that is running is accepted. It goes on serving, and `status` does not list it. | Nothing asks. | None |

The two tests are in `tests/defects/test_remnants.py`, and are expected to fail.
