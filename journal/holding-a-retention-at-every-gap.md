# Holding a retention at every long gap

**The problem.** A retention counts back from a table's newest day, so wrongly dated rows can make all the real ones look old. Two guesses stood
against that: which gaps are a table's usual pace, and which part of a first load is the real one. [Five rounds of model testers](bugs/a-stray-row-emptied-a-table.md) each emptied
a table through them, and each fix added a threshold. Thirty real days beside thirty wrong ones were still all deleted (TC03), and the manual could not say what would go.

## Options

| | Outcome |
|---|---|
| Go on refining the guesses | No end: the right table and the wrong one have the same bytes. The earlier entry took that as proof that the loss must stay. It proves only that the cluster must ask. |
| Count from the clock alone | Not built. An archive, or a table whose feed has stopped, would be emptied, as would any table under a wrong clock. |
| Walk all of a table's days afresh at each pass, and keep only confirmations | Not built. One late row of 1970 would stop a running retention, which is there to delete just such rows. The fault scenario `retention` demands that too. |
| Keep the counted day, and hold at every gap over a declared length | A hole is left: a stray that is a table's only row when a pass sees it becomes the counted day, and the real rows are deleted as they arrive. |
| **The same, and the count deletes nothing until it has come a whole retention's length or is confirmed** | Chosen. Until then, older rows make it begin anew. |

The rule is `correct/jumps.rs`. It never looks at numbers of rows, at earlier gaps, or at the catalog's history, as the first reckoning did.

- **The default is a week, or the retention if that is shorter.** With a plain week, one stray five days on would empty a table that keeps two days.
- **`max_gap` is set with its retention.** Set alone, it would have to write back the retention that it was planned on, and so could revive one that had just been ended. Leaving it out only holds more.
- **A gap stays held when the rows before it go.** So deleting a row of 1970 does not end its hold, which costs one confirmation. The other choice loses rows: the same steps are those of
  an admin who undoes the real rows to load them again beside a long run of strays.
- **`counted_days` is gone.** It was there to restore a pace, and took any dates with no look at the rows. A restore uses `newest_day`, and a backup has that only for a count that is established or that no row precedes.
- **The catalog's encoding is unchanged.** The gap is stored after the interval, as `90 days/31`. The stored list of earlier days now has only the day on which the count began. An older list has
  at most 32 days, so a longer retention is not established by it, and walks its table again: whatever gap a guess had let through, and still has rows on both sides, is held.
- **The statement begins the count itself.** At first the next pass did, and an old row that came in those five seconds held a table whose reply had promised no hold (RB03, RD09).
  Committing the count with the retention would be cheaper, but an undo between the reading and the commit could leave it beyond a gap. The pass's own commit guards against that.
- **The first day that is kept is worked out once**, by Arrow's date arithmetic, for the deletion, for the rule and for the statement's reply.

## What it costs

A sparse table needs `max_gap`, and a table with one misdated old row needs a confirmation. The time column's last days are read once for each new day, where a step of under a week read nothing.
Setting a retention reads the whole column up to twice, for ten seconds each at most, and otherwise says only how much could go.

An established count still deletes old rows as they arrive, and wrong dates that follow on from the real ones with no gap are taken for real. Neither deletes a row that is within the retention by the clock.

## Tests

tests/defects/test_gaps.py takes the place of test_paces.py. Every test there that demanded a hold still does, and now also waits for a whole pass before it counts the rows. The three that demanded
no hold (PE02, PE05, PG12) declare their gap. Those that let old rows go unasked (PE01, OF01, PG09) demand a hold, confirm it, and then send their stray.
The tests of wrong clocks used a row 1,000 days old to see that a pass had run, which is now a gap. They declare a gap of 100 years, so that only the doubt of the clocks protects their rows.
The one in which no node has ever seen the right time confirms the real days instead.
