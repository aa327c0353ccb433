# A65: an old trace named a ClusterIP by the Service that has it now

**Found by** a model, among the limits that the manual admitted.

**Cause.** The catalog kept only each address's present name, and reads looked it up whatever their time.

**Fix.** The catalog keeps the last 4,096 replaced names, each with its end. A trace asks for its own time. Figures over a period take a name only if no other Service had the address in it.

**Test.** `an_address_has_the_name_of_its_time`. It was not tried against a real API server.

**Cost and what is left.** One new field in the catalog's snapshot, which the previous release skips. A change is dated when the leader records it, so a few seconds late.
