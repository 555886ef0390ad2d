# A reader with CREATE could not bring their own table back

**Found by.** A model tester of the clients.

**How it showed.** They could drop or replace it, and then neither undrop nor restore it.

**Cause.** A dropped table is seen by its owner, and only loaders were recorded as owners.

**Fix.** Everybody but an admin is.

**Test.** tests/defects/test_no_new_readers.py.

**Cost.** Such tables from before stay an admin's to bring back.
