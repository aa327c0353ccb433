# K430: a rotation by root took the files from their owner

**Found by** an independent tester (a model).

**How it showed.** `sudo reqpath rotate-credentials` succeeded, but a node of another user kept the old token and could not start again.

**Cause.** Credentials are replaced by a new file, which belonged to whoever ran the command.

**Fix.** The new file gets the old one's owner and group, and their rights. If it cannot, the command fails.

**Test.** `a_replaced_file_keeps_its_owner_and_its_groups_rights`.
