# Strangers' cancels took every place

**How it showed.** While a coordinator was dead, 256 cancels with made-up keys each waited ten minutes for it. A real one was then lost if its connection's coordinator was paused for over a second.

**Found by.** The engineer who tried to break [the fix that caused it](a-late-cancel-ended-the-next-statement.md).

**Cause.** Only a connection's own coordinator could tell a real key from a made-up one.

**Fix.** Twenty bits of a key are a signature, which any coordinator can check. A cancel without it is passed on for a second, and takes no place. A user who can sign in can still fill them, with real keys.

**Test.** `test_strangers_cancels_take_no_place_*` in `tests/defects/test_edges.py`.

**Cost.** To whoever has the catalog's secret, as a worker does, a key has 43 random bits in place of 63.

**Who tried to break it.** A tester who did not write it found an older gap, by which the test had failed now and then. A coordinator passes a cancel on only to those that it has read of, which can take half a second after one first joins.
That stays, and no fix was tried: `test_a_cancel_is_passed_on_to_a_coordinator_that_has_only_*` is expected to fail. A read of the catalog first, for a key that was issued, should mend it.
60 cancels through another coordinator, with short and long keys, each ended their statement, and the mended test passed 16 times of 16.

That gap (W57) was mended later in that way, and its test is no longer expected to fail.

**One user could still take them all (W35),** and could push another's nonces out of their one queue. Each user now has places and a queue of their own. The eleven bits of a key that were random and not secret are a hash of its user's name,
so a key has 52 bits that a stranger cannot know, and two users in 2,047 share their places. The tests are in tests/defects/test_revocations.py.
