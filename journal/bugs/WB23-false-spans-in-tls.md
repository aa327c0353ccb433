# WB23: unread TLS gave false spans

**Found by** a model that read the manual's caveats.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A first call of 1.5 s lasted 1 ms | A lone ticket of an unknown size passed for the answer, and a second of silence ended the call | If that record could be Java's ticket and only silence follows, the call has no end. The client's next request or its close still proves an answer |
| A call began in Java's handshake, or a false one came first | A certificate's proof in a packet of its own passed for a request | A record of a signature's size, and then one of a padded Finished's, take that call back |

**Not taken.** Going by the Finished's size alone would lose every first request whose body has that size.

**Tests.** `a_call_whose_only_answer_may_be_a_ticket_has_no_end_unless_its_client_goes_on`, `a_flight_with_a_certificate_in_a_packet_for_each_record_begins_the_first_call`,
`a_proof_and_a_finished_are_no_call_though_a_request_in_two_other_records_is`. All are of made-up records.

**Cost.** A true first answer has no end if it is one record of 800 bytes or more, a second of silence follows, and its server sends its flight in one record and no ticket.

**Left.** Calls that overlap evenly on an old connection leave [the records of ordinary turns](../two-truths-at-the-agent.md). Doubting those would take the spans of every old connection whose request once came in two parts.
