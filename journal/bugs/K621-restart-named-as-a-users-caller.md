# K621: a user's request named a restarting host as its caller

**Found by** seed 2100032.

**How it showed.** Five long requests of users said `agent_silent` and `caller_missing` of a host that had not made them.

**Cause.** Little was known of their address, and the host makes such calls, so it could have been the caller. A pause of its agent gave the reason that is meant for a known front.

**Fix.** A request from a new address says `peer_unproven` then.

**Test.** `a_request_from_a_new_address_does_not_name_a_caller_only_because_that_was_restarting`, seen to fail first.
