# A version has the time that most machines showed

## The problem

An entry had its writer's wall clock. [Five seconds of skew](bugs/one-clock-decided.md) made a `RESTORE` take the wrong version, and a day of it made a dropped table vanish.

## Options

The first three were argued, and not built.

| | Why it lost or won |
|---|---|
| Never stamp before the last entry | That passes the tests that showed the bug. But a slow `DELETE` on a quiet table then gets the time of the change before, which is just as wrong. And one clock that is a week ahead spoils a week of stamps. |
| Ask the other machines at each commit | It adds a round trip to every write, and makes writes wait for silent workers. |
| Use the clock that retentions go by | That takes the time for which a node was down as a jump, so it is hours behind after a night's stop. |
| **Ask in the background, and carry the median forward by the steady clock** | A commit waits for nothing. The median is a span, as wide as a round trip, and the writer's own clock is used wherever it lies within that. So true clocks give the stamps that they gave before. |

An entry is stamped again for each offer, so a pause or a wait does not date it early. A large one is dear to store again, and keeps its stamp for 5 s.
A stamp that is up to 10 s behind the last is moved after it. One that is further behind stays, and a time that then fits two versions is refused.

`now()` in `AT` and `RESTORE` is corrected in the same way, or a slow coordinator would not find the present.

## Forgetting

A leader ages by its steady clock every version that ends while it leads. Only older ones go by their stamps, against a time that most hosts have reached.

## What is left

- Two machines that disagree from their start cannot outvote each other, and each goes by its own clock.
- A machine whose steady clock stood still, as in a suspension, stamps early for up to 2 s.
