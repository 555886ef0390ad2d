# Budgets that were each kept filled a coordinator together

A reader sends four queries a second, each with 8 MB of groups, and reads none. A coordinator of 512 MiB peaked at 468 to 594, the more the busier its cores were.
That is the case `estimates` of `test_answers_left_unread_over_http_hold_up_only_their_reader_and_only_meanwhile`.

Unread answers had their quarter, and totals and arriving replies an eighth each. The program's own pages took 100 MiB. A trace showed the rest: memory fell by over 100 MiB whenever
the allocator was asked for what had been freed. Nothing on the way from a reply to an answer asked it, since `afford` counts a group's measures there, and not its key.

Now work on large totals first has a node that is filling up give back what is freed. And a large reply is taken only if the node really has room for it and its copies.
Otherwise its query goes on in the exact-only path, which can wait.

With both, the peak was 384 to 408 MiB in six runs, beside three of the old build at 468 to 494. Beside five other tests on the same four cores it was 418 to 441. The two changes were not measured apart.
Counting keys in `afford` was dropped on paper: it refuses nothing under 16 MiB on such a node, and each of these replies is smaller.
