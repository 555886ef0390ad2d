# A cut that healed at the last moment delayed a first line

**How it showed.** A coordinator was cut off for 1.2 to 1.4 s. Some queries that came just after the cut had neither a line nor a refusal for 1.6 to 1.7 s, where 1.5 is allowed.

**Found by.** The checker of promises, on seed 17321.

**Cause.** The catalog's members were in sight again when the refusal fell due. So the query waited, for two reads and for the lapse to be made up for, over connections that were still backing off.

**Fix.** A client that may go elsewhere is also refused at 1.2 s if the members were out of sight from 0.2 s to 0.7 s.

**Test.** `a_client_is_refused_in_time_though_*` in `crates/catalog/src/tests/commits.rs`, which judges no time. The checker's script judged the times on real nodes: on a crowded host, 1 query of 280 took 1.52 s, and the rest less than 1.5.

**Cost.** Those queries are refused, and go to another coordinator or come again. A read that takes over 0.2 s asks each member once more.

**What was left.** The waits before a first line had no deadline over them all. In `nested` on seed 7919, a query that came 1.5 s after a cut had healed met a witness that was paused a second later, and had no line for 1.5 s.
Its neighbours had theirs 0.1 s after that. [That is mended](waits-that-added-up-before-a-first-line.md).

**Who tried to break it.** A second engineer, who did not write it, made 38 cuts of 0.3 to 1.6 s under 760 queries. Cuts of up to 0.6 s refused none, and most longer ones one or two more of
20 than before. But six queries, asked half a second into a cut of 1.3 to 1.4 s on busy cores, still waited 1.51 to 1.52 s.
That look was from 0.5 s to 1 s then, as it was for the 280 queries above, and has been moved 0.3 s earlier.

A second engineer, who did not write it, found by reading that the test had then lost its bound on the number of looks, and so would pass a refusal that came late. It has one again. The earlier look was not tried on real nodes by that engineer.

A third engineer, who wrote no fix, tried it on real nodes at `ee0e3bf`: 20 cuts of 1.25 to 1.4 s, on cores shared with a storm, at a load average of 97 to 149. None of 400 queries waited over 1.5 s, and the slowest took 1.43 s. 285 were refused.
By reading, the test's new bound is looser than its first. It allows three looks where it allowed two, and the fourth falls due at 1.7 s, so a refusal between 1.2 and 1.7 s would pass.
