# Sixty-four loaders fill the catalog

**Open.** Found at `721aa98`, after the last check, and not mended.

To load 16 billion events faster, 64 machines each ran a coordinator and loaded at once, where 32 had before. Within three minutes
etcd said `database space exceeded`, with 2.6 GB in a member's folder, and took no more writes. About a tenth of the rows had been committed. The rest of the
loads were never acknowledged. The catalog could still be read.

The likely cause, from reading `log/etcd.rs`: a load of thousands of segments is a record of several chunks, and a writer that loses the race for a version
writes all of them again for the next. With *n* coordinators racing that is up to *n*²/2 copies, which go only with the next checkpoint.
With 32 the folder reached 1.5 GB, so there was little slack before. Loads through one coordinator take turns, so three coordinators make at most three copies.

The mend is to write a record's chunks once, under its nonce, and to name them in every offer. A checkpoint must then tell the chunks of a writer that is still
trying from those of one that has died, which their version does today. The coordinators' message is wrong too: it says that there is no quorum.

Until then, load through few coordinators, or give the members `ETCD_QUOTA_BACKEND_BYTES`.
