# A load went to one zone while the other answered (KC03)

**Found by.** A model tester of the operator's tools.

**How it showed.** The disks of one of two zones turned read-only, and its workers stayed up. A load was acknowledged with all its copies in the other zone.

**Promise.** A write is acknowledged in one zone alone only while no worker of another answers.

**Cause.** `require_two_zones` in crates/replication/src/ingest/delivery/spread.rs counts only `disk_full` and `no_copy` as refusals. Any other error of a worker is taken for an outage.

**Test.** `test_KC03_*` in tests/defects/test_upkeep_and_restores.py. Its control has sound disks.

**Open.**
