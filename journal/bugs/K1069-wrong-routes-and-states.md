# K1069: `from-openapi` merges routes, and a downgraded agent passes for current

**Found by** independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Calls of `/orders/{id}:cancel` were named `/orders/{id}` | Routes were sorted by their text, variables' names included, and the first that fits wins | A variable with more text around it comes first, and its name counts for nothing |
| A file with `"\ud83d\ude00"` was refused | JSON was read as YAML, whose parser takes no pair of surrogates | It is read as JSON first |
| 45 s after going back to an agent that does not check in, a host was `current` | Any check-in of the last 2 minutes beat the host's shipments | Shipments win once the check-in is 30 s older than they are |

**Cost.** An agent whose check-ins fail for 30 s while it ships is `unknown`, where it kept its last state for 2 minutes.

**Tests.** `a_narrower_route_comes_first_whatever_its_variables_are_called` and `a_host_that_ships_and_no_longer_checks_in_is_unknown`.
