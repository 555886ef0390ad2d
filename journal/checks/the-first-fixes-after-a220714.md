# The first fixes after a220714

The engine is that of `a4963553`. [The known issues](../../docs/known-issues.md) list what is open, and [a page of its own](what-the-fixes-after-a220714-cost.md) has the costs.

## Testers

All were models, and none wrote a fix. [Their reports](finds) have each find, what held, and their leads. Most ended well before their time was up.

| Of | On | Finds |
|---|---|---|
| The core, with records checked against the promises | `a220714` | RB01 to RB15 |
| The clients, JDBC and sign-in | `a220714` | CB01 to CB25 |
| The operator's tools, full disks and power cuts | `a220714` | OB01 to OB12 |
| Transactions and retention | The fixes | TC01 to TC08. TC01, a new bug, ruined the catalog. It is mended. |
| Rights and the console | The fixes | PC01 to PC11 |
| Intervals | The fixes | IC01 to IC04 |
| SQL and types | The fixes | EC01 to EC09. EC02, a new bug, deleted rows. That part of the fix is undone. |
| Copies and backups | The fixes | SC01 to SC06. The fix that caused SC01 is undone. |
| Files | The fixes | FC01 to FC09 |
| The mends of those finds | `a4963553` | LC01 to LC03 |

The regressions that are still open are TC06, FC04, FC05, LC02 and LC03. None is known to lose committed rows or to answer wrongly.
Nobody else has tried the end of a running query at a REVOKE, `67acd208`, `7bde060c`, `95560832`, or the coverage after IC01 to IC04 were mended.

## Runs

Each was made once, on 32 cores.

| Run | On | Outcome |
|---|---|---|
| The tests of `tests/defects` that judge neither time nor memory, with overflow checks | Beside `2f83ee58` | No overflow. **9 of 1,586 failed**: eight expected an HTTP status where there is a stream, and one new test's control was wrong. Those tests were changed. |
| The random queries, with overflow checks | Beside `64b09a6f` | Passed |
| `make test` | `66589191` | **Two tests failed.** One showed [a new bug](../bugs/a-replay-counted-other-partners.md). The other compared instants with plain timestamps, and was changed. |
| All 611 cases of the known defects, 16 at once beside a build | `66589191` | **6 failed.** CA41 is mended since. CA42 is open. Two of RA03 wait to see uncommitted rows; `test_transactions.py` has their replacement. H22 and H24 passed their time limits, and then took 5.8 and 3.7 s alone, against 4.8 and 3.4 s at `a220714`. |
| The independent checker, seeds 47001 and 47002, chosen beforehand | `a4963553` | No violation, in 171 faults. It judges 91 of 186 promises. It was started by one who wrote fixes. |
| Acceptance `coverage --faults`, 4 million events, 100 runs | `a4963553` | Passed. The lowest cell covered 96.7%. |
| The fault scenarios `outages`, `nested` and `texts`; `make demo`'s script | `a4963553` | Passed |
| An upgrade from `a220714`, in place and from its backup | The fixes of copies, by their tester | Held |

A second model checked each changed test. It found the control of `test_a_floor_near_a_whole_number_*`, a new test, easier than as first written. FA38's replacement is narrower than the tester's case.

## Not done

- Ten runs in a row of the tests that failed by chance. [Most of their causes](../bugs/tests-that-failed-by-chance.md) were mended from reading, and not reproduced.
- All of `make faults`; `make coverage`, so docs/coverage.md is of the older sampler; a new verdict on every promise.
- Many writers, transactions, retention and sick disks as scenarios of the fault suite.
- A simulation of the candidates for AA01.
- An expected failure for each open bug. The known issues say which have none.
- A test in the project for RA02, RA12, CA11, RB03, RB12, OB01, OB06, OB09, SA12, CA47 and W64.
- Of the documents' contradictions: the test that allows 1.7 s, and Flight's 30 s in the code.

## Next

1. The losses: TC03's rest, LC01, W02 to W05. Then W09 and W10, for which [there is a patch](../bugs/d14-a-witness-rolled-back.md).
2. FC01 and FC07, the regressions above, and PC02.
3. Why small groups' intervals are up to 174 times wider. They were over ±1,000% before.
4. Memory, hot keys and overload, which were hardly begun.
