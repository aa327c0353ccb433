# A scan or a health check is taken for the cause of a dip in traffic

- **Found by:** an independent tester (a model). It came with [the marks for failed handshakes](failed-handshakes.md). The fixer found the same mistake with refusals.
- **How it showed:** a scan, or HAProxy's `ssl-hello-chk`, beside a harmless dip gave "Connections fail before they carry a request". A scan of a container's closed ports beside one named it surely, as refusing.
- **Cause:** the marks and the loss needed to share neither their port nor their time. A container gets the marks of all its ports.
- **Fix:** roll-ups keep the addresses of such marks apart from those of requests, with facts that they already had. Marks on ports with no requests are left out.
  Failed handshakes are also passed over on clear evidence that the loss came before them or outlasted them.
- **Tried:** also passing over marks that had long done no harm. A second tester (a model) then got `calm` in 11 of 24 looks while users drained away behind an expired certificate, so that is undone.
  A port in each mark's site would use up the 32 addresses that a segment keeps for a service's callees.
- **Cost:** a fact for each scanned port and 10 s. Marks on a served port that begin with or before a dip leave the records of a real incident, so they still withhold the all-clear. The headline now allows for a scanner.
- **Test:** `failed_handshakes_explain_a_dip_only_if_they_share_its_port_and_time` and `refusals_explain_a_dip_only_on_a_port_that_is_served` in `crates/3-serve/api/tests/api/all_clear.rs`, each seen to fail first.
  `known_issue_a_scanner_that_began_before_a_dip_keeps_the_all_clear` shows the cost.
