# A feed's new row replaced one that the source still had

JW09 (N01), and JW02 (KB01). Found by model testers of the writes and of the clients.

**How they showed.** Under a deferred constraint a row took another's key and left it again, in a transaction that was cut across two files. The copy lost both, and every load exited 0.
And with no schemas, a row that one transaction inserted and deleted stayed, if a column had a default.

**Cause.** A record that gives a row a key replaced whatever had it. The reader also took a default in a deletion's old row for a value of another row, and dropped the deletion.

**Fix.** The reader compares old rows only if they are known to have values. It marks the keys that were taken in a file's last transaction, and those that a row passes through.
The coordinator refuses the load if such a row would replace one that equals none of the load's rows for that key (`keys/newcomers.rs`).

| Option | Outcome |
|---|---|
| Refuse every insertion that meets another row | Rejected. Most feeds that are delivered twice would be refused, and a transaction that has ended has kept its constraint. |
| Refuse only the record that leaves the key | As it was. The other row is gone by then. |
| Read the source's key from Kafka's keys | Not built. The usual dumps lack them. |

Records of PostgreSQL or Oracle that have no `txId` count as one transaction that may go on. So every insertion of theirs that meets another row is refused, which no other source needs: its key holds after each record.

**What is left.** A feed that is given a version column, with or without `txId`: an insertion with a higher version replaces the row, as that flag promises and as test_change_formats.py holds. Records with no `source` at all, which are not Debezium's own, and often use `c` for any upsert. And rows that no loaded column tells apart: a second such row is, byte for byte, the first one delivered twice, and its deletion too.

**Tests.** Those of these ids, and tests/defects/test_unasked_erasures.py. Two tests expected the first half of a cut transaction to load, which is this loss:
`test_an_exchange_of_keys_that_is_cut_in_two_loses_no_row` and `test_a_row_that_took_a_key_in_an_earlier_load_is_not_deleted`. They now expect its refusal too, and keep their other checks.

**Cost.** With no version column, a file that is sent again is refused if it ends with the insertion of a row that a later file has changed. Such loads read the other columns of
the rows that they replace, and each key of a file's last transaction counts twice towards an upsert's limit. It was not timed.
