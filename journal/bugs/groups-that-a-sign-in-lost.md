# A sign-in escaped the limits of its groups

CB04, CB05, CB06. Found by a model tester of the clients.

**How it showed.** Somebody in a group that was shut out was served: if the tokens file was unreadable at their sign-in, if the claim was one text, or if they also had a group called `public`.

**Cause.** An error was taken to mean that a group was a token's user. Only a list was read. The value for everybody counted among the groups', of which the largest wins.

**Fix.** Such a sign-in fails. One text is one group. The bare name `public` is neither a group nor a user.

**Test.** `test_no_sign_in_escapes_the_limit_of_a_group`.

**Cost.** Nothing on a hot path.
