# A shorter `make test`

**The problem.** From a fresh clone on 32 cores, `make test` took 33 to 43 minutes. The aim was 20, with no case dropped and no fault test eased.

## Where the time went

The tests were measured once each, with the binary of c173364, on 6 cores of a machine that was busy with builds. The wall times are therefore high.

| | Tests | Sum of wall times | Core-seconds | Ran on |
|---|---|---|---|---|
| The cold build | | 673 s | 6,300 | 32 cores, of which it left most idle after 240 s |
| `tests/defects`, not `apart` | 957 | 3,400 s | 1,450 | 8 runners, with the whole machine |
| `tests/defects`, `apart` | 267 | 2,600 s | 1,900 | 6 runners, with the whole machine |
| The long Rust tests | 8 | | about 3,700, extrapolated for `hard_cases_cover` | |
| The other cluster tests | 154 | | about 2,200, extrapolated from half | |
| `tests/clients` | 225 | 260 s on two runners | 300 | 1 runner |
| The fault scenarios | 7 | 240 s | | `cancels` (28 s) and `cancels_auto` (61 s) alone, then five at once |

The wrong guess was that starting a cluster for each test is dear. On quiet cores `cluster up` takes 0.07 s and `down` 0.05 s. The defect
tests were slow because they mostly wait, while each held four or five cores.

## What was changed

| Change | Its gain by itself |
|---|---|
| The tests that are not `apart` run on a third of the cores, three runners to two cores, beside the Rust tests. Five of them judged a time limit, and became `apart`. | A stage of 6 to 7 minutes is gone. All 957 ended as expected with two runners to a core. |
| Each `apart` runner has two cores, not five. Half of those tests already confined their clusters to two. | From about 7 minutes to 3, calculated. They passed with one runner to a core. |
| The tests of `longest.txt` start first. | Up to 100 s of a lone tail in each of those steps. |
| Tools are installed during the build, and clippy yields to it. | Up to 2 minutes on a bare machine. |
| Closures that walk a syntax tree are passed as one `dyn` type. | One codegen unit took 160 s on the build's critical path, and held 17,120 copies of `stacker::grow`. It has 9,394, and the server's has 2,067 in place of 5,135. The time was not measured again. |
| Four random worlds run at once, and the clients' files on three runners. | Neither is a serial chain of three minutes or more. |
| 96 cases of SQL are data, on one cluster. | Some seconds. The gain is in reading and adding them. |

The schedule for 32 cores works out at 520 s of build, 150 of faults, 180 of `apart` and 330 for the rest: just under 20 minutes. The first whole run, in a fresh clone on a quiet machine that had the system packages and the crates' sources, took 17 minutes 16 s: 443, 124, 160 and 305 s. It failed one browser test, which read its cells before the answer had come.

The 1,224 names that `tests/defects` collects were the same after the cases of SQL had moved, and so were the 361 statements of those cases.

## What failed, or was left

- Two runs of pytest at once deleted each other's folders: with `tmp_path_retention_policy = none`, a run takes no lock on its own. Each has a `--basetemp`.
- `cancels` and `cancels_auto` pass on 6 cores, and side by side with other tests they would save 90 s. But a worker's threads follow
  its cores, and with fewer threads fewer tasks are running when the cancel comes. That would ease them, so `tests/faults` is untouched.
- Three of DataFusion's crates spend 158 s, one after another, in the compiler's single-threaded front end. No profile changes that.
- `main.rs` takes the last 60 s of the build, since it instantiates the futures of every crate below it. Boxing them where they leave a crate was not tried.
- The `apart` stage leaves over half of its cycles idle. The long Rust tests could use them at idle priority. That was not tried.
- Two cores also eased 36 of the `apart` tests, nearly all of which judge memory: their nodes had two threads where they had had five. They borrow three cores from their neighbours, with the fixture `five_cores`.

## After the merge

The merged suite took 23 minutes after its build: faults 157 s, `apart` 174, `wide` 79, the serial Rust tests 268, the long tests beside the clients 251, and the defects beside the short tests 427.

| Change | Its gain by itself |
|---|---|
| The serial tests that wait for a layout run as three lists, each on a third of the cores. Those that judge memory keep the whole machine, since their threads follow their cores. | 99 s, calculated from each test's time |
| The four tests that judge speed alone are marked `speed`, and `make bench-limits` runs them. | Some seconds, and no failure by chance |
| The untimed tests run first. | None, but a wrong answer shows after 7 minutes, where it took 23. |

**It still misses 20 minutes.** The first run in that order took about 22: the defects 454 s, the long tests 245, the layouts 105, faults 168, `apart` 178, and under three minutes for the rest.
The side files' list took 105 s on a third of the cores, where it had taken 77 on all. The defects end two minutes after the short tests beside them, on half of the machine, so they are the next to try.
