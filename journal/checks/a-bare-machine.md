# A bare machine

**The problem.** Every run of `make demo` and `make test` had been on a machine where much was installed by hand.

**The trial** is `make bare-machine`: a `debootstrap --variant=minbase` root of Debian 12 under `systemd-nspawn`, with nothing
added but `make`, and a fresh clone. A first one, by hand at b05754a, borrowed the compiled dependencies and left out the lints
and `cargo test`. It found that the demo showed no convergence without a terminal. The same root, booted, ran the systemd
units (`deploy/systemd/rehearse`), which needed no change.

The whole trial was at 8e22be8, as root, in memory, and on 24 cores of a host whose load was 100 to 230:

| In that root | Outcome | Seconds |
|---|---|---|
| `make demo` | Installed a compiler and `protoc`, fetched and compiled every crate, and ran | 872 |
| `make test`: its tools | Installed Python, etcd, psql, Java, Chromium and the firewall | 120 |
| rustfmt and clippy | Clean | 300 |
| `cargo test` | Every test passed | 112 to build, 491 to run |
| `tests/clients` | 96 passed | 79 |
| `tests/faults/run.py --short`, and the judge's own tests | Every promise held; 35 passed | 91, 46 |

`install-tools` lacked nothing.

**Installing Rust has never been seen to work.** With nothing lent, `install-tools` installed `curl` and then could not reach
rustup's site, which that network does not allow. So the toolchain, and the network's certificate, were lent through the script's
options. Nor was a user who needs `sudo` tried, or Ubuntu.

## Where `make test` spent its time

From cold it took 1,239 s on 32 cores, one step after another. The log above showed five kinds of waste:

- Clippy checks all of DataFusion for itself, and held the release profile's lock meanwhile. In the other profile it runs beside
  the build, and so does installing Python's packages.
- The cluster tests start in alphabetical order. Two of the longest started late, and ran alone for the last 120 s of 467. The
  longest now start first, in a second `cargo test` whose filters are the first one's `--skip`s, so no test can fall between them.
- The clients' tests waited for Rust's, though they judge no times. They now run beside them.
- It linked examples, which clippy checks anyway, and two test programs with no tests.
- The judge's own tests took one core. In six processes, 51 of them took 27 s where they had taken 106.

The fault tests still run alone, and under 16 cores everything is still in turn. No test was changed.

Two guesses were wrong. `cargo build` and `cargo test` do not compile DataFusion twice: `cargo tree` gives them the same features.
And running the unit tests apart would have saved only 25 s.

The new order (a9c244d, then on top of 813ff8e) passed in the same root. The host was as busy, and tests had been added, so that run does not
say what was saved.

At 3d0079f, from cold on 16 busy cores, `make demo` worked in 842 s. `make test` ran for 626 s and **failed**, before it reached the fault suite:
one cluster test of 100 met [a race in loading](../bugs/in-loading.md#a-parcel-whose-two-holders-were-both-lost). It lacked no tool.

At 174e57e, whose engine is that of the last check, both worked from cold on 32 quiet cores: `make demo` in about 7 minutes, and then `make test` in 474 s.
The toolchain was lent, as before.

At e56bd1c `make demo` worked in 422 s. `make test` lacked no tool, but **failed** one clients' test of 107, and so did not reach the fault suite. In a rolling restart, a client was refused
by the first coordinator just before it came back, and by the second just after. `cluster restart` now waits a second between them. The trial was not repeated.
