# Leads on the operator's tools

**Found by** independent testers (models), each once or by reading.

| Lead | Outcome | Test |
| --- | --- | --- |
| A backup passed over `AWS_SESSION_TOKEN`, so temporary keys were refused | It is sent | `temporary_keys_are_sent_with_their_token` |
| The chart rendered a plain number for `retention.diskBudget` as Go's error text | It is written as JSON writes it | Tried with `helm template` |
| `init` took a file with CRLF for changed | It compares what it parsed | `a_file_with_other_line_ends_is_not_said_to_have_changed` |
| Under `helm template` a new image could not be applied to the founding Job | Its name follows its pod | Tried with `helm template` |
| A node could not start again while the API server refused it | It goes on with the zone that it last learned of the same machine | `a_zone_is_remembered_only_for_the_same_machine` |
| An added or replaced node was let in with a mistyped bucket, which then stood against the others' | It must list it first too | `nor_is_one_that_replaces_a_working_node` |
