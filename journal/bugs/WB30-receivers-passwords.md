# WB30: receivers' passwords were in the catalog and in backups

**Found by** a model that read the manual's caveats.

**Cause.** `cluster notify` stored each address as it was given.

**Fix.** The node that takes the order encrypts all but the origin, under a key that is derived from the credentials' key for ids. The leader decrypts it for each notice.
Leaving receivers out of backups was simpler, but a restored cluster would then page nobody, and the nodes' disks would still have the password.

**Tests.** `only_its_own_key_gives_an_address_back` and `a_backup_lacks_the_receivers_passwords`.

**A tester found two faults in that (K572).** A node took its key once, at its start, so a leader whose file had gained the key in a rotation could not decrypt. It now tries the keys that it has at that time.
And earlier addresses stayed as they were, so `finish-upgrade` now encrypts them. The test then showed a third: in a cluster's first moment, the level was read before it had been set.

**Left.** A cluster without credentials has no secret that outlasts a move to another machine, so it stores the address as given.
