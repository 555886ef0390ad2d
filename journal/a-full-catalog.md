# Sixty-four loaders fill the catalog

Found at `721aa98`, and mended in `1fac499`. The load from 64 machines was not repeated. From 32, at `f6af7db`, a member's folder reached 315 MiB.

To load 16 billion events faster, 64 machines each ran a coordinator and loaded at once, where 32 had before. Within three minutes
etcd said `database space exceeded`, with 2.6 GB in a member's folder, and took no more writes. About a tenth of the rows had been committed. The rest of the
loads were never acknowledged. The catalog could still be read.

A load of thousands of segments is a record of several chunks, and a writer that lost the race for a version
wrote all of them again for the next. With *n* coordinators racing that is up to *n*²/2 copies, which went only with the next checkpoint.
With 32 the folder reached 1.5 GB, so there was little slack before. Loads through one coordinator take turns, so three coordinators make at most three copies.

## Writing the chunks once

A checkpoint must then tell the chunks of a writer that is still trying from those of one that has died. Our first plan was to put them under the nonce, and to guard the
commit with a compare. That protects a commit that comes after the checkpoint. It does not protect one that lands between the checkpoint's choosing what to
remove and its removing it, so the checkpoint would need a compare too, and would lose races in its turn.

Instead the chunks lie under a *deadline*, 96 versions ahead, and may be offered up to that version. A checkpoint that reaches the deadline proves that every such offer must
fail, so nothing has to be agreed. A writer that loses more often stores them again. With the deadline ignored,
`no_checkpoint_takes_the_chunks_of_a_record_that_goes_in_later` finds the catalog damaged.

Each writer commits one record of 1 MiB, all at once, on three real members (`CATALOG_WRITERS=32`, `writers_that_race_store_each_record_once`). The size is a member's database.

| Writers | Before | After |
|---|---|---|
| 12 | 80 MiB | 13 MiB |
| 32 | 635 MiB | 35 MiB |
| 64 | not run | 68 MiB |
| 128 | not run | 167 MiB |

Members that are all rolled back between two chunks lose the first and take the rest. So a chunk is put only if the one before it is there (`bec604e`).
`a_record_that_lost_its_first_chunks_does_not_go_in_until_it_is_stored_again` deletes the first chunks from real members in the midst of a write, which is what a writer
would see of that. Without the condition, the catalog can no longer be read.

## Three more sources, found by reading

- 635 is more than the 528 that races explain. A slow put is also sent to the next member, and etcd kept each as a revision. A chunk is now put only if it is absent.
- A record of up to 512 KiB went whole into every offer, and so into Raft's log, even if it lost. Now only 64 KiB do.
- Every coordinator wrote its own checkpoint, the size of the whole catalog, every two minutes. Now only the leader of upkeep does.

## etcd's own history

We suspected that it was never compacted, but the members' flags already do that, every five minutes. With a record of 200 KiB each second and a checkpoint every ten,
the database grew to 65 MiB in five minutes and 80 in ten, and was still 80 after fifteen. So nothing was added.

## The message

A full etcd was reported as having no quorum, and a load went on trying: we stopped waiting for one after 100 s. It now fails with `catalog_full` (`8448df3`). We filled a catalog with a quota of
20 MB and followed [the runbook](../deploy/README.md#when-something-breaks). Queries were answered meanwhile, and the repeated load counted once.
