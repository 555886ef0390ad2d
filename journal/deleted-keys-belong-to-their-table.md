# Deleted keys belong to their table

A table that is fed by versions keeps its deleted keys in a second table. That one was found by its name, and made and undone in entries of its own.
Model testers found five ways in which [the two came apart](bugs/deleted-keys-apart-from-their-table.md), all in plain use.

## Whose they are

| Option | Outcome |
|---|---|
| Keep them inside the owner's record | Rejected. Repair, compaction, backups and an admin's `DELETE` all work because they are a table. |
| Store the owner's id beside them | Not built. Versions and backups would need the link too, and the name would be a second truth that could disagree with it. |
| **Let only the owner's entry make that name** | Chosen. `CreateTombstones` names the owner by id, and they already followed that id through renamings and drops. One rule refuses the name to anything else. |

So the name is derived from the owner, and no checkpoint or backup changes. Deleted keys that an earlier release left with no table are adopted by none: a table of their
owner's name is refused until they are dropped or renamed, and a backup that has such strays restores them under another name.

A backup's deleted keys must be there when their table is, since a feed may go on at once. Publishing both from staging tables would have made every such restore two steps and a
new request. They are staged under a key that is derived from the id of the owner's load, and the catalog moves them when that load makes its table, as it does a backup's receipts.

## They make a version of the owner

Giving the owner a new mark would have done it, but a mark that changes makes workers rebuild what they have made of the rows. Instead the past compares each table's deleted
keys across an entry. That holds from format 19 only. On older entries it would have made versions that no entry ever forgets, whose files are gone.

## Changes that were passed over

An undo must know whether a later change was left out because of the load's rows or deleted keys.

| Option | Outcome |
|---|---|
| Bar every earlier undo once a change is passed over | Rejected. Late changes are what a version column is for, so most feeds could undo nothing. |
| Record the segments that stood in the way | Rejected. Small loads are merged within seconds, and then any late change bars them all. |
| Keep the changes, and apply them in the undo | Not built. They would be files that no table lists, and `ON CONFLICT` would have to be run again. |
| **Record their keys, and seek them in what the load brought** | Chosen. Beyond 256 KiB of keys in one write, every earlier undo is refused. |

None of the rejected options was built or measured. A `MERGE` or an `UPDATE` whose condition read the load's rows leaves no such trace, and is not run again.
