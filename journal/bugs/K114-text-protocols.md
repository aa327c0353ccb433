# K114: memcached, NATS and SMTP were read as Redis

**Found by** an independent tester (a model).

**How it showed.** After one `EXISTS` from memcached, 2 of 53 calls had spans. 12 NATS messages gave 50 failed spans, 12
of them named from a word of the message.

**Cause.** Any line that began with a Redis command's word proved Redis, at any point and from either end. So did `+OK`.
Each later line was then a command.

**Fix.** An inline command is believed only as the first bytes of the end that connected, once a RESP reply follows, or
after a command in RESP. A plain reply proves nothing after an opening that was seen, and never makes a line a command.

**Test.** `other_protocols_of_text_are_not_taken_for_redis_wherever_they_are_joined` and
`an_inline_command_is_redis_once_its_reply_says_so`.

**Cost.** A connection that is older than the agent and uses only inline commands, or a first inline command that is
never answered, gives `unparsed_bytes` and no span.
