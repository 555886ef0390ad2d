# One port, and who holds each conversation

**The problem.** There are five ways in, and all must authenticate, limit and cancel alike. Each extra port is
also a flag, a firewall rule and a certificate to forget.

**Chosen.** One client port. A PostgreSQL connection begins with a zero byte and nothing else does, so one peek
sorts them, and Flight SQL is only a route of the HTTP/2 server. All go through one `Gateway`. The cost:
PostgreSQL 17's direct TLS (`sslnegotiation=direct`) looks like HTTPS and is not served.

Three libraries do less here than they offer, each for a reason found by reading its source.

- **pgwire** only frames messages. Its loop stops watching for a disconnect once a byte is buffered, and a driver
  always sends Sync behind Execute, so a vanished driver's query would run to exact. It also accepts messages of
  1 GiB and any number of prepared statements. The test of this is
  `test_a_disconnect_behind_pipelined_messages_cancels`.
- **Arrow** only decodes a load's messages. Its stream readers take an end of input between two batches for the
  end of the stream, which would commit half a load. Flipping each byte of a small stream in turn also made it
  panic 272 times, so decoding is guarded.
- **Flight SQL takes no loads.** tonic reports a cancelled request stream as an ended one, and Flight has no end
  marker of its own, so a load that was cut short could not be told from a whole one.

**`pg_catalog`** is a dozen views that DataFusion queries on the coordinator, after a rewrite that removes what
only PostgreSQL has. Matching the text of psql's queries would have been shorter, but would serve one version
of one client. The same views answered psql's `\d` and JDBC's `getColumns`.

## Rendering updates

Every round of every query is written as JSON. For 1,000 groups of one key and one estimate (84 kB), over three
runs of 1,000 on a busy 32-core machine:

| | Each update |
|---|---|
| Build a `serde_json::Value`, then write it | 688 to 744 µs |
| Write cells straight from the Arrow arrays (chosen) | 131 to 146 µs |

The first was only timed beside the second, in a test that was not kept.

## The console's libraries

CodeMirror and uPlot are bundled once, and the bundle is committed in `web/vendor/`. Bundling in `build.rs` would
keep a generated file out of the repository, but would make Node.js and a registry part of every build. The
console's own modules are served as they are written.

With estimates of up to 20,000 groups and two aggregates arriving as fast as a 20-million-event cluster made
them, headless Chromium without a GPU drew a frame every 32 and 22 ms at the median, and 63 and 145 ms at worst
(two runs, of 49 and 72 frames, on a busy machine). Only the rows in view are elements. Later, with the table sorted by an
estimate as it ran, the median was 17 ms and the worst 83 (one run, of 813 frames).
