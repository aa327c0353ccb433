# `export --follow` exits at once if no node listens at its start

- **Found by:** an independent tester (a model).
- **How it showed:** It exited at once, where `docs/cli.md` said after a minute.
- **Cause:** Addresses at which nothing had ever listened were taken for mistyped, and got no patience.
- **Fix:** A follower, which may be started before the nodes are, waits its minute. A single export still exits at once,
  and the document now says so.
- **Test:** `a_follower_waits_for_a_node_that_does_not_listen_yet` in `crates/cli/tests/export_mistakes.rs`.
- **Cost:** A follower with a mistyped address takes a minute to say so.
