# K414: memcached connections that only counted were unread

**Found by** an independent tester (a model).

**How it showed.** Of 20 connections with one `incr`, 10 gave a `TCP` span and 10 none. No failure showed.

**Cause.** `incr`, `decr`, `touch` and `delete` did not count as signs of memcached, since other protocols have those words.

**Fix.** Their arguments tell them apart. `md`, `ma` and `flush_all` count too.

**Test.** `memcached_is_known_by_any_command_on_a_key_that_no_other_protocol_has`.

**Left.** A connection that only deletes keys of digits alone looks like beanstalkd's, and is read as an unknown protocol.
