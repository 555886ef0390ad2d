# A bare machine

**The problem.** Every run of `make demo` and `make test` had been on a machine where much was installed by hand.

**The trial.** A `debootstrap --variant=minbase` root of Debian 12 under `systemd-nspawn`, with nothing added but `make`,
and a fresh clone. Two things were lent from outside: the Rust toolchain with its downloaded crates, so **installing
Rust was not tried**, and the compiled dependencies, to save 50 minutes.

| In that root | Outcome |
|---|---|
| `make demo` (b05754a) | Installed a compiler and `protoc`, built, and ran. |
| `make tools` | Installed Python, etcd, psql, Java, Chromium and the firewall in 2 min 21 s. |
| `tests/clients` | 94 passed. |
| `tests/faults/run.py --short` | Every promise held. |
| The README's *With your own data* (c667fdb) | Worked as written. |
| The lints, `cargo test` and the judge's own tests | **Not run there.** By reading, they call nothing that the above did not install. |

`install-tools` lacked nothing. What got in the way was the demo, which without a terminal showed no convergence.

The same root, booted, ran the systemd units (`deploy/systemd/rehearse`). They needed no change.
