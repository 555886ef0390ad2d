# An odd key failed the loads of its neighbours

**How it showed.** A key with `//`, `/./` or a control character, in a `metadata` folder above a file or in an Iceberg table's folder, failed a load that did not need it.

**Found by.** An engineer who was attacking the fixes near it.

**Cause.** The stores' client cannot name such an object, and fails the whole listing. [Taking that for a closed folder](a-listing-that-failed.md) had hidden tables.

**Fix.** The key is given a marked spelling before the client reads the listing, so all the others are seen. A load that would have to read it is refused, and names it.

**Test.** `test_an_odd_key_*` in tests/defects/test_lake.py. Only S3 was tried.

**Cost.** Each page of a listing is copied once more. A key that has the noncharacter U+FDD0, which is the mark, is refused too.

**Who tried to break it.** A second engineer, who did not write it, read the change and ran its tests, and found nothing. No other keys were tried.
