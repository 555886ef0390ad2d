# Python went through a dict by its keys

CA25, CA10, CA24, and beside them CA17 and CA47. Found by a model tester of the clients.

**How it showed.** `parameters={"region": "north"}` bound the text "region", so a DELETE took every row. `load("t", frame.to_dict())` stored the row labels. A categorical of dates and times lost the times.

**Cause.** Whatever could be iterated was taken for a list of values. The check of mixed times looked only at a column of plain objects.

**Fix.** `_containers.py` has one rule for parameters, a focus and a load's columns: no mapping, text, bytes or frame, and no set where order matters. Its twins were a focus on one text, Series whose labels are in different orders, mixed times in lists and structs, a time of day with a zone, and a `timedelta64` of months. `Error` can be pickled (CA17), and the end of a TLS stream while a body is sent lets the refusal be read (CA47).

**Test.** `tests/defects/test_containers.py`.

**Cost.** Only columns of objects that hold times are gone through, as before.
