# A MAX of long texts took a coordinator past its memory (MG01)

**Found by.** `greedy::no_stored_text_takes_a_node_down`, at `6c45d11f`, beside other tests and a build.

**How it showed.** `SELECT MAX(length(m)) FROM (SELECT id, MAX(body) AS m FROM t JOIN docs USING (k) GROUP BY id) s` peaked at 1,844 MiB on a coordinator that may have 1,024.
It was the only query. At least three of its attempts, with no members, ended as `crowded_out`, the last after 27 s. It then failed with `too_large_to_spill`.
Three more runs, side by side on a busy host, peaked at 683 to 690 MiB.

**Cause.** Not known, nor whether earlier builds have it. A lone query should never be crowded out, so an earlier attempt may still have been running, and growing, after it was ended.

**Fix.** None was tried, for lack of time.
