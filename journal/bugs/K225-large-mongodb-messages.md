# K225: a large MongoDB message had no name and could not fail

**Found by** an independent tester (a model).

**How it showed.** 10 of 10 failed inserts over 16 KiB in Snappy or Zstandard were successes named `unknown`. So were 10 of 10 write concerns that failed behind 16 KiB of reply.

**Cause.** Only 16 KiB were read. Both decoders wanted the whole message, their failure became an empty document, and a document with no error was a success.

**Fix.** A reply is a success if all of it was read, or if it is a read's and has a cursor. Where the first 16 KiB tell neither that nor the command, up to 1 MiB is gathered.
Beyond that there is no outcome. Snappy and Zstandard are unpacked from a message's start.

**Not taken.** Making each member of the reply a unit of the framer needs no limit, but a reply that is cut short would then lose the framing and its end.
Searching the reply's last bytes for `ok` takes a document's own field for the reply's. The `snap` crate unpacks only whole blocks, so it would have to be given a batch of up to 16 MB
to read its first word. Hence twenty lines of our own, which a seeded test holds against that crate.

**Test.** `a_large_mongodb_message_keeps_its_name_and_is_a_success_only_if_it_says_so`.

**Cost.** Up to 1 MiB for each passing message of that kind.
