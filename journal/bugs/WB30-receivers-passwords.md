# WB30: receivers' passwords were in the catalog and in backups

**Found by** a model that read the manual's caveats.

**Cause.** `cluster notify` stored each address as it was given.

**Fix.** The node that takes the order encrypts all but the origin, under a key that is derived from the credentials' key for ids. The leader decrypts it for each notice.
Leaving receivers out of backups was simpler, but a restored cluster would then page nobody, and the nodes' disks would still have the password.

**Tests.** `only_its_own_key_gives_an_address_back` and `a_backup_lacks_the_receivers_passwords`.

**A tester found two faults in that (K572).** A node took its key once, at its start, so a leader whose file had gained the key in a rotation could not decrypt. It now tries the keys that it has at that time.
And earlier addresses stayed as they were, so `finish-upgrade` now encrypts them. The test then showed a third: in a cluster's first moment, the level was read before it had been set.

**Without credentials, later.** Such a cluster encrypts under its machine's key, and one with credentials of `f070e7d` under the key that the agents' token implies. A file from the middle of
a change has two such tokens, and does not say which will last, so the address is stored under both. Tests: `a_backup_of_a_cluster_without_credentials_lacks_its_receivers_passwords`,
`what_a_file_without_a_key_encrypts_is_read_after_any_change_of_credentials`.

**Cost.** Restored on another machine, a cluster without credentials sends no notice until `cluster notify` is run again, and says so. Before level 4, which earlier nodes cannot read, the address stays as given.
