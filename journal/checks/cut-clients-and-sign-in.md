# Cut clients, sign-in and certificates, at 242eba6c

A model tester used the unchanged programs, as separate processes on three shared cores. The sign-in provider was a mock on loopback.
Packets were dropped by nftables in a namespace of the test's own, and single connections were cut or slowed by a relay.

## Finds

Each has a file in [bugs/](../bugs) and a test in tests/defects/test_cut_clients.py. None loses an acknowledged load.

| Kind | Finds |
|---|---|
| Leaks | KH01, KH02, KH03, KH06, KH13 |
| Wrong answers | KH04, KH12 |
| A change that reaches a namesake | KH10, KH11 |
| Hangs and exits | KH05, KH07 |
| Other | KH08, KH09, KH14, KH15 |

KH06 came with the fix of KE08, and KH04 with that of KD04. KH02, KH09, KH10, KH11 and KH12 are what the fixes of KB03, KF05, KB14, KF08 and KF04 left.

## What held

| Tried | Outcome |
|---|---|
| 1,069 queries, exports, loads, `INSERT`s and `COPY`s of the terminal, Python, psycopg and ADBC, under 18 cuts of 1 to 45 s, one way or both | No answer was short. Each acknowledged write counted once, no failed one counted, and no client hung. |
| 46 long changes and queries, each with a cut of about 2 s, in and out of transactions | Each had the result of a calm run. The coordinator dropped 18 of them and began again. |
| A load that stalled, went through another coordinator, and arrived late after a `DROP`, an undo, a `TRUNCATE`, a replacement or a renaming | None of 18 changed anything. |
| A cut during a long query or `INSERT`, over HTTP, PostgreSQL and Flight SQL, and under a cursor or `COPY` | The work stopped within 2 s. Only an export's did not (KH14). |
| A link of 1 Mbit/s | The terminal's loads, answers and exports, and Python's answers, got through. Python's load did not (KH15). |
| A new authority in a bundle, and keys of RSA, P-256, P-384 and Ed25519, with no restart | The terminal and Python followed each. |
| 196 random histories of `sync` from a folder or a Delta table, with undos, restores, truncations and replacements (KB02, KB23) | Each `sync` left the source's rows. |
| 600 random Debezium feeds with defaults, with schemas or without, cut into files (KB01) | Each equalled its source. |
| `sync` into copies with 14 kinds of column or width (KB06) | Each was refused. |
| 50 scripts after a lost temporary table (KB18), and 10 ways into a reader's private table (KB21) | None reached the namesake, or gave a closed row. |
| Ten statements sent again under their ids, after whole and named restores (KF01) | None ran twice. |
| Instants through Python's frames and Flight SQL (KB13, KF06), and the end marker through `COPY` (KB09) | They kept their values and zones. |
| A whole restore beside `NOLOGIN`, a token that had lost its group, a stricter limit and revoked rights to write | Each stayed in force. Only a provider's lost group did not (KH13). |

## Leads

- A key of P-521 is refused as unreadable, and the old certificate stays.
- An export whose coordinator falls silent after the reply has begun is not tried at another.
- By the code, a `CREATE OR REPLACE` that ran after a backup is acknowledged and not run, if it is sent again under its id once the table has been restored from that backup.
- By the code, a provider that refuses a renewal with the status 200 or 500 is not taken to have refused.

Not tried: the hour of a provider's silence, a real balancer, and JDBC, node-postgres, the real dbt and Ibis under cuts. Of the fixes, RF05, OH04, FD04, FA17, KB07, KB22 and KF03
were only read. KE06 needs a table of an earlier release. KB04, KB08, KB10 to KB12, KB15, KB16, KB20 and KF02 were not tried.
