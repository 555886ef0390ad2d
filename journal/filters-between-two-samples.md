# Key filters between two samples

## The problem

A shuffle used key filters only once its right side was whole. Until then every sampled row of both sides moved, and that is
just when fewest of them have a partner.

## Options

Only the last was built. A filter of a sample can only defer a row, and the interval needs the heaviest key of *all* sampled rows, deferred or not.

| Option | Why not |
|---|---|
| Filter the left by the right sample's keys, as a whole side does | At 1.2 bytes a key to each of six senders, it costs as much as the packed rows, and more on every machine added. |
| Have each sender report its heaviest key, and add those up | The bound would grow with the number of senders. |
| Let one row in eight through, to find heavy keys by | The bound would be eight times as loose. |
| **Send the keys of both sides first, with their weights, and filter by those that they share** | `cb12ae9`. The filter is as small as the matches are few, and the owner weighs every key as before. |

Keys are sent again in each round, since owners keep only rows. So the coordinator gives it up once all its rounds have cost three quarters of what the
rows would. With many small rounds that is soon, and little is gained or lost. Narrow rows gain least: a key alone takes about 2.5 bytes, and a packed row may take 8.

`tests/cluster/shuffle.rs` asks one seed with and without, on a table whose heaviest keys have no partner. The estimate and its
interval must be the same, and under half the bytes must move.
