# K660: `finish-upgrade` posted an incident's beginning again

**Found by** an independent tester (a model), with a webhook whose address has a path.

**Cause.** The order encrypts the receivers' addresses, and did so by naming them anew. A new address may be another channel, so it hears of every incident that goes on.

**Fix.** A command of its own replaces the addresses under the same numbers. It is used only from level 4.

**Test.** `one_whose_address_is_encrypted_is_told_nothing_again`.
