# What a view masked was still in an Arrow reply

**How it showed.** Through a view with `CASE WHEN dept = 'sales' THEN pay END`, or `NULLIF`, a reader who asked for Arrow found every
hidden pay in the reply's bytes. A tuple with a text in it brought along the hidden texts of its batch.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Arrow makes a NULL by marking a value and leaving it there, and a column of text views keeps the whole buffers that it points into.
Texts were copied as they were sent, but not those inside a tuple or a list.

**Fix.** The barrier's physical step copies its rows, with zeros under the NULLs. Texts are sent as plain ones at every depth.

**Test.** `test_what_a_view_masks_is_not_in_the_buffers_of_an_arrow_reply` in `tests/defects/test_sharing.py`.

**Cost.** One copy of what comes through a barrier. A text inside a tuple or a list is `string` to a client, and was `string_view`.
Plans have a new step, within the same version of the node protocol as this release's other changes.

**Who tried to break it.** A second engineer, who did not write it, searched the bytes of Arrow replies, Flight streams and exports of eight more views (substrings, failed casts, outer joins,
LAG, OFFSET, tuples), and found no hidden value.
