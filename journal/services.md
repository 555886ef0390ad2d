# Taking `cluster` apart

## The problem

After the merge `cluster` had 37,000 lines. `Coordinator` had 25 fields that every folder could reach, and the protocol that keeps the catalog safe was a dozen `impl Coordinator` blocks among sixty.
Nothing but care kept a load from touching the marks, or the marks from touching a load.

## What was done

| Crate | Took | Types |
|---|---|---|
| `node` | The clock, the watch on the disk, health, usage, `Cancellation` | |
| `metastore` | `witness`, `membership`, asking whether a node is there, the cautious time of day | `Metastore` on a coordinator, `Member` on a worker |

The mirrors, marks, doubts and arrivals are private to `metastore` now, and so are their messages. Only three things tied it to the code above:

| Tie | Cut by |
|---|---|
| Membership asks upkeep's leader whether a worker is away | The trait `Absences`, which `Coordinator` implements |
| Mirroring probed a zone through upkeep's `Fleet` | `zone_mates`, a pure function that both use |
| The disk's probe asked `exact` whether there is room to spill | That function moved down, and `exact` uses it |

## Forwarding

Six branches were open in `cluster` meanwhile, and over 300 lines there say `self.catalog`, `self.peers` or `node.name`.

- **A forwarding method for each** does not cover fields.
- **Writing `self.metastore.` everywhere** would have met every one of those branches.
- **`Deref` from `Coordinator` to `Metastore`, and from `WorkerNode` to `Member`** was chosen. No other file had to change. It goes as each service gets an `Arc<Metastore>` of its own.

## The other four

`cluster` still had 36,000 lines, and six branches were again open in it.

| Crate | Lines | On a coordinator | On a worker |
|---|---|---|---|
| `replication` | 8,700 | `Replication` | `SegmentStore` |
| `layout` | 5,600 | `Layouts` | `LayoutStore` |
| `write` | 10,300 | `Writes` | `Importer` |
| `query` | 11,600 | `QueryEngine` | `TaskRunner` |
| `cluster` | 330 | `Coordinator` | `WorkerNode` |

**`layout` lies below `write`.** The first plan had it above, with a hook by which a load carries its projections' refreshes. But a projection needs only deliveries and exact queries, and neither is a write's.
With those in `replication`, a load simply calls `layout`, and there is no hook.

| Tie that pointed upward | Cut by |
|---|---|
| The sweep asks which snapshots queries read, and an exact query which workers are slow | The trait `RunningQueries` |
| A new copy has its side files fetched, and an inventory names the tables that were lately read | The trait `SegmentReaders` |
| Upkeep's leader also advises on layouts, and expires rows | It is passed those duties |
| Writes planned on the queries' threads | `Planner` moved to `scheduler` |
| A load that adds columns planned its `ALTER TABLE` as a query | It plans that directly, and so no longer takes a place among its user's `max_queries` |
| Giving up lost rows checks a primary key | It is passed the check |

`Caller` is in `write`, and not in `node` as planned: it carries its transaction's draft.

### Moving files under open branches

| Option | |
|---|---|
| Wait until no branch is open | That moment had not come in two rounds of work. |
| Forwarding methods in place, and the move later | Every branch meets the changed signatures, and the compiler checks no wall until the move. |
| **A script makes the move, and is run on both sides of each merge** | Chosen. It moves the files, renames the types, rewrites the imports and widens what other crates name. The edits by hand lie on top of its output. So a merge compares two outputs of the script, and conflicts only where someone changed what was edited by hand. |

## What is left

- Each service still dereferences to the one below it. The walls hold, since a crate cannot name those above it, but a call does not show which service it goes to.
- A writer still calls `witness_load` after its own commit. `Metastore::define_if` already does both, for changes without rows.
- Within each crate the files import each other in a circle, through the service's type. The words have not been changed to the field's.
- To simulate the metastore, `Peers` must become a trait, the catalog's and the marks' files must go through one, and `std::time::Instant` must give way to Tokio's.
