# Rights were judged at an old moment

CA03, CA48, OA02, OA03, W31. Found by model testers of the clients and of the operator's tools; W31 was admitted in the manual.

**How it showed.** A reader in REPEATABLE READ read through a view that had been dropped. A provider's group kept the grants of a token's user who was made later. A loader's view lent a group's table after its author had left the group, and after a restore it lent that to the author too, who could not replace it.

**Cause.** A transaction's snapshot stood in for the latest one. Namesakes were looked for only at a sign-in. A view recorded its author's groups once. A restore dropped the author's name and kept their groups.

**Fix.** A statement on any older snapshot is seen with the newest grants and views. Namesakes are looked for at every request. A view lends by a group only while the tokens file gives its author that group, and a sign-in writes the groups that have lapsed into its user's views. A restored view goes back to the user whom its origin names, which every backup with an origin already has.

Refusing to lend by a provider's groups at all would be sound, and would end every such view at the upgrade. An expiry would do that to a loader on holiday. So **the view of a provider's user who never signs in again still lends**, and so does a restored one whose author has no token in the new cluster. Half of W33 stays too: a session keeps its groups.

**Test.** `tests/defects/test_present_rights.py`.

**Cost.** One more `stat` of the tokens file for each request. A view of a user with no token stops lending by groups. The origin is JSON in a view's text, so no format changes.

**Who tried to break it.** A model tester of rights. A backup did not ask the tokens file, so a view that had stopped lending was restored open (PC01). Narrowing an open view under one that lends was missed (PC03). Both are mended. PC02 stays: a restored or upgraded view does not remember that its author had a token here.
