# K229 and K235: calls on Unix sockets vanished, and their traces were complete

**Found by** two independent testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After three pauses of the agent, 424 of 6,972 traces lacked their call | A nearly full ring left a write's bytes out, and counted nothing | That counts as `cut_probe_events`, and is a loss of the host. Bodies give way before heads, in TLS too |
| 466 refused calls had no span | Only a `connect` that succeeded was reported | A failed one is an attempt on the port that its path gives |
| A client with `SO_PASSCRED` or a bound name was unseen | The server was the only end with a name | It is the end whose name has more users, as it shares the listener's |
| Redis pipelines lost up to 60% of their calls | 16 buffers or 64 KiB of a write were read | 256 or 1 MiB are. Beyond that, a client's bytes that no known body covers are a loss of both ends |

**A choice.** glibc tries nscd's socket in every process, and mostly finds none. Failing only paths that had been seen
to work would hide a server that died before the agent began. So the folders of nscd, systemd and SSSD are left out by name.

**A fault of the first fix.** Each `EAGAIN` was a refusal, but gevent waits for room by trying again. A second tester (a model) got
242,364 failed spans from 200 good calls. Now only a socket that is closed unconnected fails, once, at its last try
(`a_full_queue_refuses_only_a_client_that_gives_up_and_only_once`).

**Tests.** `writes_that_lose_their_bytes_to_a_nearly_full_ring_are_counted`, `a_refused_unix_connection_is_an_attempt_on_its_servers_port`,
`a_unix_client_with_a_name_of_its_own_is_seen_as_any_other`, `a_long_write_of_many_buffers_gives_all_of_its_bytes`,
`a_cut_write_is_a_loss_unless_a_known_body_covers_the_cut`.

**Cost.** A write of over 64 KiB is copied further.

**Left.** A client that spells the path otherwise than its server, as through a link, has its refusal but no callee's name.
