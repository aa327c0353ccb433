# A caller crashes on its callee's usual 404, and traces name the callee

- **Found by:** an independent tester (a model). It came with [the fix for new rejections](caller-named-after-a-rejection.md).
- **How it showed:** a caller began to answer with 500 where it had passed a 404 on. 99% of traces named the callee, at 0.5. The headline was right.
- **Cause:** what is usual was learnt from one good request in 13, and only above 5% of them. A request that ends in a 4xx taught nothing, nor did a rare 404.
- **Fix:** `rejections.rs` learns from every rejection how often it comes, and remembers that pace while requests survive it eight times in a row. A rejection that has not become three times as common since is not named.
- **Tried:** nothing else was built. Learning from the sample of requests that end in a 4xx would miss rare rejections, and would name the caller when a callee begins to turn everything down.
- **Then:** a second tester (a model) found that eight survivors made any burst usual. A callee's new 404s, which a cache had hidden for 2 s, named the caller at 1.0 in all 1,687 traces.
  So they must have been survived for 10 minutes, or through half of all traces, and are forgotten after a gap of twenty times their mean.
- **Cost:** one look-up for each rejected call. A node that has not seen eight such requests survive, as after a restart, still names the callee at 0.5.
- **Test:** `traces_name_a_service_that_begins_to_fail_on_rejections_that_it_passed_on` in `crates/3-serve/api/tests/api/culprits.rs`, seen to fail first.
