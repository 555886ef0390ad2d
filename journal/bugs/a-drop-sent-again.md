# A DROP that may have happened was sent again

**How it showed.** The catalog took a DROP or a GRANT and then could not be read. The command line and Python sent it again, and reported the second attempt's plain failure. The second
could also have dropped a table that had been made meanwhile. A sibling of D26.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** These statements end before their first update, so `outcome_unknown` comes as a refusal, and the clients took every refusal to come before any work.

**Fix.** Neither client sends a change again after `outcome_unknown` or `catalog_full`, and Python does not call those transient. They carry the advice to look first. Over PostgreSQL the code is `40003`.

**Test.** `test_D26_a_drop_that_may_have_` in tests/defects/test_writes.py.

**Cost.** Such a statement fails where a second attempt might have succeeded.

**Who tried to break it.** A tester who did not write it made the catalog unreadable just after a DROP, a GRANT, a renaming and a CREATE VIEW over PostgreSQL.
Each got `40003` and the advice to look first. The other clients were not tried.
