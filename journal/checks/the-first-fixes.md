# The first fixes after `9b80bfc7`

Five model fixers took the known losses, wrong answers and leaks. Three model testers searched `9b80bfc7` meanwhile, and three more then tried the fixes. [The known issues](../../docs/known-issues.md) have what is open.

## What the testers found

| Tester | Finds | Open |
|---|---|---|
| [The core](the-core-under-power-cuts.md) | KA01 to KA13 | None |
| [Clients and connectors](clients-and-connectors-at-c6471cfa.md) | KB01 to KB23 | KB05, and parts of KB19 and KB22 |
| [The operator's tools](the-operators-tools-under-power-cuts.md) | KC01 to KC11 | Parts of KC02 and KC09 |
| [The fixes for taking back](the-fixes-for-taking-back.md) | KD01 to KD05, four of them regressions | KD03, which is the rest of KC02 |
| [The fixes to rights and backups](the-fixes-to-grants-names-and-backups.md) | KE01 to KE09, six of them regressions | KE05 and KE07, both regressions; KE09 |
| [The fixes to ids and answers](ids-zones-and-answers.md) | KF01 to KF08, six of them regressions | KF07, a regression |

## What nobody else has tried

- The mends of the second testers' finds, but for KE01 to KE04. Their own tests pass.
- The fixes that came last: W02, W09, FD11, RF05, JS07, KA01, KA09, KC07, KC09 to KC11, OH04, FD04 and FA17.
- The narrowing of KE08's fix to a model's own last build. It has no test.

## Where a fix differs from its plan

- An entry does not name the tables that it copied. Renamings are checked by the catalog's rules, and copies and restores by the writer's rights at the commit. [One test of readers](../no-new-readers.md) serves both.
- Saved queries, sign-ins and a restore's definitions do not go through [the one way to commit](../one-way-to-commit.md).
- Changes of rows and `CREATE TABLE` are still checked by comparing spellings, and not field by field.
- A number is refused for any column of texts, and a constant with a fraction for any column of integers, declared or guessed.

Three older cases reject these fixes, and are [replaced](the-changed-tests-of-the-first-fixes.md): `Q03`'s postcode stores a number as a text, and `FA49` and `D18` empty a table by a file with no rows.

## Not done

- **No fix has been timed.** The likeliest costs are the 6% wider intervals on dealt tables, which take about 13% more rows, and `until` waiting for extremes.
- `make coverage` has not been run, so the coverage table is not of this sampler.
- W04, W05, SE03, W08, W14, W15, W17, W18, W24 and W25 were weighed, and nothing was built for them. N10, N11, W23, W56 and AA06 were not tried.
- Many older rows of the known issues still have no test, and some still tell of earlier runs.

## The scenario `brief`, once

It failed `no_narrowing_on_missing_data` on a lightly optimised build, on four cores at a load of 140. A round arrived 1.09 s after five workers were paused, where 1 s is allowed. Starvation is likely, and not shown.
Its next run was that of `make test`, on a quiet machine, and passed.

## On the landed build

Each was run once, on the release build of `6c8adf8a`.

| Tests | First result |
|---|---|
| The outside tests of known bugs, but for those of the limits and of partial cuts, `JR07` and `JO17` | 778 of 790 passed. Nine failures are open bugs: JU10 to JU16, JW20 and CA42. The others are the three cases that are replaced. |
| The `slow` tests of mended bugs: `JS01`, `JS07`, `JR07`, `JP06` and `JK05` | All five passed. |

The `slow` tests of open bugs have not been run since they were taken into this suite. Nor has `JO17` been tried with an earlier release's command.
