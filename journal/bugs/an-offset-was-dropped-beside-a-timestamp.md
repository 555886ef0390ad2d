# A text's offset was dropped beside a timestamp

**How it showed.** `COALESCE(x, '2026-01-02 10:30:00-05')` of a TIMESTAMPTZ was five hours off, and an UPDATE stored that. So it was in LEAST, NULLIF, CASE, a UNION, and before IN or BETWEEN.

**Found by.** The engineer who tried to break [Q04](q04-declared-types-forgotten.md).

**Cause.** [Q04](q04-declared-types-forgotten.md) and [L29](l29-text-parameter-cut.md) refuse such a text in a list of places, which lacked these.

**Fix.** It is refused wherever a text becomes a timestamp by a cast that the query does not write, and also if the text is computed or stored.

**Test.** `test_no_offset_is_dropped_from_a_text_beside_a_timestamp` in `tests/defects/test_types.py`.

**Cost.** Beside a plain TIMESTAMP such a text needs a cast too.

**Who tried to break it.** A third engineer, who did not write it, put such a text in a dozen more places. It was still [misread in
three](more-texts-lost-part-of-a-time.md).
