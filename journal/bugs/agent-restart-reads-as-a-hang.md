# An agent's restart makes a healthy service hang

- **Found by:** an independent tester (a model), on real services.
- **How it showed:** after a clean restart of its agent, a service with a slow route was surely said to hold 11 requests open, in every period that held the restart.
- **Cause:** a stopping agent ships what is open with no end. Only four seconds' worth of such spans was excused, whatever the route's duration and however many restarts there were.
- **Fix:** the requests that are usually open are excused too, once for each gap in the capture of the host that had most.
- **Also found:** the tester's script then still gave 3 such overviews of 30, at a service whose agent ran on. Half its requests take over 2 s, but the newest step held only quick ones, so it passed for a quick route
  with five requests stuck. A route whose older steps mostly have a tenth that long must now be overdue and miss answers, as other slow routes must.
- **Tried:** nothing else. Roll-ups do not say on which host a span ran, so those of one gap cannot be picked out.
- **Cost:** a past hang must be larger to be named in a period with many restarts. One that goes on is known from the open requests, as before.
- **Test:** `requests_that_an_agents_restarts_cut_off_do_not_hang` and `requests_that_often_take_seconds_do_not_hang_while_only_the_quick_ones_have_ended`
  in `crates/3-serve/api/tests/api/all_clear.rs`, each seen to fail first.
