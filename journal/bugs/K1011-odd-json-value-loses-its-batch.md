# K1011: one odd value lost a whole JSON batch

**Found by** two independent testers (models).

**How it showed.** Node's SDK cut a text within an emoji, or sent a number over 2^63. The batch got 400, which no sender repeats, and its spans were not counted.

**Cause.** The whole body was read in one piece, by derived deserializers that are stricter than protobuf's JSON mapping.

**Fix.** JSON is transcoded to protobuf from a table of OTLP's fields. It takes what that mapping allows and what senders write beyond it, so the odd span itself is kept. A span, scope or resource that still makes no sense is rejected alone, and counted.
Running the derived deserializers on each span would have saved the batch, but lost every span with `NaN` or an empty array, which are valid. `prost-reflect` reads ids as Base64, and refuses half of an emoji too.

**Cost.** A field that OTLP adds must be added to the table, or JSON's senders lose it. A test fails to compile when the reference types gain one.
No tree is built any more, so decoding holds the body twice where it could take 90 times its size.

**Tests.** `what_real_senders_write_is_kept`, `what_makes_no_sense_is_rejected_alone_and_counted` and `every_field_comes_out_as_the_reference_types_have_it`.
