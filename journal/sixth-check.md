# A sixth check

Like the others, this checker read the brief, the contract, the documents and the suite, and not the engine.

## Lies that needed luck

`bounds_for_80_percent_are_passed_off_as_99` went uncaught on one record. The lie was real, and the judge was right: only some 20 queries of a short `rush` name
a confidence. The judge convicts at a risk of 1e-5, which is a weight of evidence of 11.5, and three records gave 12.5, 15.6 and 21.0. Nothing sharper can be had
from so few runs without more false alarms. Now 30 copies of one query cover exactly 80%, which weighs 12.9 on any record. The same bounds must pass
when they state 80%, so the test also shows that the judge reads the confidence, which the old one did not.

Every other lie was then read for the same flaw.

| Lie | What it left to luck | Now |
|---|---|---|
| The three that stop too soon | That the bounds had a width to scale | One cell is 1% too wide, where all were scaled 10 or 100 times. |
| Bounds that lean under one fault, or in a focus | Four runs are needed, and two cores gave five in the fault. | They are made up to eight. More cores gave 10 to 17. |
| A backup lacks a load | The last load may have come too late to be due, and be one row that the headline filters out. | The smallest load that is due. |
| A fraction is inflated | Near a half, the lie is within the noise. | It goes in the smallest fraction. |
| A fraction is clamped; a group vanishes; a resumed query starts over | That a given line had rows, or a fraction above zero. On a slow machine it has not. | They look for such lines. |
| A focus is not shown, or does not decide the error | That the stop came after 1%, and had an error | Likewise. |
| One host has a load; lost sums; a cancel answered 404 | No fault near the load; something left unread; a cancel that was answered | Likewise. |

All were tried on six records, made on 2 to 8 busy cores. They were tried again with the queries shuffled, so that each lie lands elsewhere,
and the coverage lies with half of the queries dropped.

## Two more rules

The brief forbids cached answers, and the contract limits an estimate's rows. Neither was judged. `estimates_are_fresh` and `estimates_keep_to_max_rows` now do.
