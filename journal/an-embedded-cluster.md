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
