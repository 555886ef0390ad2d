# S19: a user with a group's name got that group's grants

**How it showed.** Where names are not addresses, a user called `hr` read what was granted `TO hr`. So did a token of that name. A provider's user called
`loader` had the views and saved queries of the token's user.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A bare word matched both a user and a group.

**Fix.** Each has one meaning. It is never a provider's user, since the provider's groups are not all known, nor a token's user if a token or
`--oidc-role` has it as a group. Those are written `user:NAME`, as the refusal advises. A limit under the bare name still holds for such a user, so that
nobody who was shut out gets back in, but it lifts no other. The namesake of a token's user signs in only if `--oidc-role` names them.

**Test.** `test_a_user_who_chooses_a_groups_name_*` and `test_S19_a_namesake_*` in `tests/defects/test_sharing.py`.

**Cost.** Grants to such users by their bare names must be given again as `user:NAME`.

**Who tried to break it.** A tester who did not write it signed in as `hr`, `HR`, `hr` with a space, `group:hr`, `user:hr` and `PUBLIC`. None read what was granted to the group,
and a member did. `loader` and `admin` got no session.
