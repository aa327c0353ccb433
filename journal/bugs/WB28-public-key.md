# WB28: a machine with no id hashed ids under a public key

**Found by** a model that read the manual's caveats.

**How it showed.** With no credentials and no `/etc/machine-id`, as in the container image, whoever had an export could test it for any id or address.

**Cause.** The key was derived from the file's text, even if that was empty or `uninitialized`.

**Fix.** It is then derived from the boot's id, which is random, and which agents and nodes share even across containers. A node keeps each boot's key in its data folder, and searches under those and the old public one.
A restored or added node lacks earlier boots' keys, and so does `view`. While they have a trace from before their first key, an id that is not found is `out_of_reach`.

**Not taken.** A random key in a file: agents and nodes share no folder. Refusing to start would stop the image's first example.

**Tests.** `a_machine_with_no_id_has_a_secret_key`, `a_node_on_such_a_machine_keeps_the_keys_of_earlier_boots_and_releases`, `no_id_is_denied_beside_traces_from_before_the_first_key`.

**Cost.** On such a machine `view` finds no id in a file from another boot or machine, and a node that was added after a reboot needs `cluster notify` again. A system other than Linux has neither id, and keeps the public key.

## The fix's regression: a notice was repeated

**Found by** an independent tester (a model). After a reboot, the same `cluster notify` posted an open incident's beginning again.

**Cause.** The address was encrypted under the new boot's key, so it passed for another receiver.

**Fix.** The order first encrypts the known receivers under the present key, and keeps their numbers.

**Not taken.** Keeping the stored text. A node that was added after the reboot cannot read that, and the order is how it gets the address.

**Test.** `a_receiver_that_is_named_again_after_a_reboot_stays_the_same`.
