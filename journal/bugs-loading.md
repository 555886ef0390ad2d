# Bugs in loading and upkeep

## Every copy destroyed as corrupt

The segments' footer changed during development without a new format number. On restart each worker found all its
copies corrupt, and removed them so that repair would replace them. There was nothing left to replace them from.

The wrong assumption was that copies fail independently. A bad release, or bad memory, makes good files look bad
everywhere at once. A copy that fails its checks now goes into quarantine. It leaves when a checked copy has been
synced in its place, when the sweep finds that nothing needs it, or when it passes its checks again.
`copies_that_all_look_corrupt_are_not_destroyed` tests it.

## A retiring worker dismissed with the last copy

Found by the simulation, at seed 46519 of 100,000, as a cluster that never became tidy. A segment had moved off a
retiring worker, faults had taken its listed copies, and the only file left was on that worker. Upkeep had
dismissed it as soon as the catalog listed nothing on it, so nobody looked there. A retiring worker now stays until
its files of live segments are swept, and the sweep waits to see the new copies in place.

## Rot that waited for the scrub

A test damaged every file of two workers and waited for them to be replaced. Those that the query had not read
stayed bad, since the scrub rests ten minutes between passes. One bad copy now has the whole disk checked at once.

## A crowd at one file

With 1,000 workers on one host, the first join against three unpartitioned segments took 33 s once and had not
begun after 100 s the next time. Warm, it took 1.9 s. The likely cause, from reading the code: hundreds of workers
fetch the same files from three holders, each hedges after 200 ms and so triples the work, and a task that is
hedged away cancels its fetch half done. Now readers pass the file on in a tree, a fetch is hedged only on silence
or after a second, and a fetch that has begun is finished.
