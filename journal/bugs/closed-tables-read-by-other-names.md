# A closed table was read through a view, a copy or a second spelling

**A loader's view.** Its author's rights were checked only when it was made, so a `REVOKE` left the table open through it. The catalog has no list of people, and cannot ask for an author's groups later. Checking only the author's name
would have stopped every view that rests on a group's grant. So the view records the names by which grants reached its author, and lends while one of them still has the grant. The groups can go stale, so a view lends nothing to its own author.

**A copy.** `CREATE TABLE .. AS` made an open table of anything. Letting a name's own grants stand was rejected: grants outlive tables, so a scratch name would pass the readers of one copy to the next. The name's readers are
always narrowed to those of all the sources. A loader's statement is refused instead, since a loader who could set a name's grants could plant them for a table that an admin makes later.

**A second spelling.** A `REVOKE` from `ada` that left `"user:ada"` was refused only if it took nothing. It is refused whenever it leaves one. Revoking both unasked was rejected, since the bare name may be a group's.
