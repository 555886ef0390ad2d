# A Delta table in a folder named like a partition was loaded as plain files

**How it showed.** A load of the folder above `region=eu`, or of a pattern in it, took the files that the table had replaced too.

**Found by.** A tester of the clients.

**Cause.** To save listings, such a folder was never asked whether it is a table.

**Fix.** On this machine every folder is. In a bucket those are that lie on the way to the source, or in which its listing has shown a log.

**Test.** `test_the_files_of_a_delta_table_are_refused_*` in tests/defects/test_lake.py.

**Cost.** Two more looks at each local partition. An Iceberg table's files are still known only in its folder `data`: elsewhere they are taken as they are named.

**Who tried to break it.** A tester who did not write it named such tables in 16 ways, here and in a bucket, also two partitions deep. Each gave the table's rows or
was refused, and a plain folder beside one still loads.
