# Partners that no budget counted

A random model of changes ([the test](../../tests/defects/join_model.py)) found no stale joined column, but small workers showed three ways in which joins kept memory that nothing counted.

**A worker went past its `--memory`.** With 512 MiB, it held 1,023 MiB after 80 queries that each read one new column of a million-row partner. A slightly different
run was refused memory instead, and planned 49 of 60 queries again as steps. There were two causes.

- A column's first version lies in one mapping of huge pages, and any one chunk keeps all of it. The cache weighed only the distinct chunks, so a column whose chunks are alike weighed 32 KB and took 8 MB.
  It is weighed by the mapping. With that alone the worker still passed its limit.
- A query pins its columns, and a worker forgets a query only 15 s after its last task. Pins are released after 2 to 4 s without a task, when a query begins on a worker that is two thirds full,
  and before a build is given up for want of room. With both changes the second run ends at 159 MiB, and only its first query, which follows the load, is planned again.

**A lone query waited for "other queries".** On 300 MiB, a partner that does not fit as columns becomes a hash lookup, which its ended query also kept for 15 s. The next query was refused until then: 5 of 30 took 17 to 27 s.
A worker that is told to forget its indexes also forgets the queries that have no task under way, but for shuffles. In one run of the same 30, the slowest took 11, 6 and 4 s.
What is left was not traced. It may be the pauses between exact attempts, and the 2 s for which a worker waits before it forgets anything.

**Wrong guesses.** The pins were blamed for those waits, and releasing them changed nothing there: that partner had never been built.
Having each build begin a new watch on memory made the first bug worse, since a small build is then never refused.

**A wish outlived its column.** After `DROP COLUMN` on a stored partner, a worker went on to lay out the columns at their old places. That failed, and delayed laying out until the next query.
Its wishes forget their columns when the partner's types change.
