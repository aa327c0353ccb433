# A node-by-node upgrade from `5935a2f` stops the cluster

**Found by** an independent tester (a model), on `75fc320`.

**How it showed.** An upgraded leader stopped both old nodes, in 5 runs of 5. One upgraded follower stopped all sealing: 0 traces in 8 s against
about 800. A node could not go back, though the feature level had not risen. No span was lost, and a full stop worked from both releases.

**Cause.** Three forms had changed with no gate: bundled log entries, the blob table in snapshots, and the assemblers' messages. The network let
the two builds talk all the same.

**Fix.** The peer protocol's version is 3. A node that is upgraded alone joins nothing and writes nothing new, so the others go on and it can go back. The
changelog and the manual say to stop all nodes, which `5935a2f` had announced for any change of the assemblers' messages.

**Considered.** Gating the first two by the feature level is easy, but a mixed cluster would still seal nothing. Keeping both forms of the assemblers' messages
is code only for old programs. Neither was built.

**Cost.** This upgrade needs a stop of all nodes, during which agents spool. That part of K16 stays open.

**Test.** `known_issue_a_node_of_the_last_release_is_called_during_an_upgrade` is expected to fail. No test in the project runs a build of `5935a2f`.
