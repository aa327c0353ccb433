# K1027: four slow gRPC senders shut out all OTLP

**Found by** an independent tester (a model).

**How it showed.** While four SDKs each sent 190 kB over a slow link, a node of 1 GiB refused every other export. It was using 50 MiB.

**Cause.** A body that stated no length, as none of gRPC's does, took the room of the largest one while it was read.

**Fix.** Such a body takes room as its bytes come. So does every OTLP body, since a slow one that states 16 MiB would do the same harm. Reading gRPC's own length would have left that open.
A shipment still takes its stated length at once, so that a returning fleet does not upload halves of many.

**Cost.** Under overload, an OTLP body can be refused when part of it has been sent.

**Test.** `slow_senders_of_otlp_hold_only_the_room_of_what_they_have_sent`.
