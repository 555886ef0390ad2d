# An embedded cluster, and files in SQL

**The problem.** A first estimate took a Rust build of five to seven minutes, a `cluster up`, an `export` and a `load`. People
try such a tool beside DuckDB, which takes a `pip install` and a file's name.

**Who stops it.** Three designs were weighed, and one was built.

| | Why not, or why |
|---|---|
| Nodes inside the client's process | Python would need bindings to the engine, and two clients could not share the folder. |
| A daemon that stops when idle | It lingers unasked, and an old one outlives an upgrade. |
| A holder process for each client, under a shared lock | Chosen. It is the ordinary local cluster, so there is no second way to run. A pipe closes however its writer dies. |

Holders take turns to arrive and leave. Without that, `cluster up` returns to the second of two clients while the nodes that
the first began are still starting.

**Files.** The client finds the patterns and loads them, since no SQL may reach a server's files. Naming a table after the
string itself would have needed no rewriting, but one relative pattern means other files in another folder. So the name
holds hashes of the whole path and of the files' sizes and times. A table is then never stale, and needs no record besides its name.
A change to one file loads them all again. No shard key is guessed.

**The wheel** is maturin's plain `bin` kind. Elsewhere than on Linux, pip takes a second wheel that has the client alone.

**The trial** is `make bare-wheel`, which follows the tutorial in a minimal Debian that has only Python. At 6a5d689, on a machine
whose load was about 80 on 32 cores, the wheel was 72 MB. Making an environment and installing it with pandas took 20 s. Writing 20 million
events, loading them and giving the first estimate took 8 s more. On files that are loaded, a whole command takes 0.3 s, starting and stopping included. The release workflow and the image have never been run.

**Arrow for Python.** A million rows of five columns took Python 5.4 s as JSON, and Flight SQL 0.21 s. Fetching only the last answer by
Flight would have lost resuming, and added gRPC. So every update's rows follow its line as an Arrow stream: 0.23 s, level with Flight.
