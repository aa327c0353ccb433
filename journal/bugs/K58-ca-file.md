# K58: `ca_file` was not relative to the configuration file

**Found by** an independent tester (a model). The node ended unless it was started from that folder.

**Cause.** Loading joined only `data` and `credentials` to the folder.

**Fix.** It joins `ca_file` too.

**Test.** `the_store_s_certificates_are_found_beside_the_file`.

**Cost and limits.** A relative `ca_file` that counted on the working directory must be changed.
