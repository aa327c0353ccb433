# A Java client's first TLS call was lost

**Found by** an independent tester (a model), as a lead.

**How it showed.** Nine calls by Java's `SSLSocket` gave eight spans, and no count. Its goodbye could give a span too.

**Cause.** Java adds 16 bytes to every record, so its Finished was not known by its size. A request that Nagle's algorithm put
in the same packet passed for more of the handshake. Its alerts were taken back only if the close came before an answer or a report.

**Fix.** The suite gives the size of a padded Finished, which now ends the client's flight, also after an empty certificate in an
earlier packet. Such a client's record of an alert's size begins no call, and is counted as `unparsed_bytes`.

**Tried.** One recording has 32 connections of two calls each from Java 17 to OpenSSL: with and without a certificate, Nagle's
algorithm, resumption and a pause after the handshake. 15 had their two true spans, and now 29 do. None got worse.

**Cost.** A whole request of two bytes from Java has no span, as from any other client, and its bytes are counted: `known_issue_a_request_of_two_bytes_has_no_span`.
Only what follows tells it from an answered goodbye, and the close may come after the span is due. A connection could learn that from two such requests. That was not built,
as its true goodbye would then be a false call.

**Test.** `the_padded_finished_of_java_ends_its_flight_and_is_no_call` and
`the_padded_goodbye_of_java_is_no_call_if_it_is_answered_or_the_close_is_slow`. Both were seen to fail first.

**Left.** The other three sent a certificate, its proof and the Finished in a packet each. Those are also the packets of a flight
in one record, as `SSLEngine` sends it, and then a request in parts:
`known_issue_a_flight_with_a_certificate_in_a_packet_for_each_record_begins_the_first_call`. A flight in one record still hides
a request in its own packet.
