# The console showed what was not so, and lost or shared work

KA01 to KA17, W06. Found by a model tester of the console.

**How it showed.** A chart of three lanes drew one. The claim above the rows changed before the rows did. A MAX read `0 ± 1,300,000`. Cents were cut. One click deleted a team's query, and a new query was shared with the last one's team. A reload emptied the editor.

**Cause.** The chart took every number for a measure. The claim came from the request in hand, and not from the one that the rows answered. The rest were each their own small cause.

**Fix.** A chart's keys are the leading columns that tell rows apart, and lines are drawn only if they do. Each update carries the groups that were asked about, and a focus's error is worked out from its rows. A value at one end of its bounds is written as both bounds. Deleting asks first, a team goes only with its query's name, and the catalog refuses a new name that another tab has just taken. The editor's text is kept for the tab.

A saved query's number of largest groups (the rest of KA10) came [later](what-a-chart-left-out.md).

**Test.** `tests/clients/test_console_claims.py`. Two older tests confirm the new question before a deletion.

**Cost.** Nothing on a hot path.
