# K561: Jaeger's routes disagreed on a message's kind

**Found by** an independent tester (a model), as a lead from the code.

**How it showed.** Traces of v3 said `PRODUCER` and `CONSUMER`. The older traces and the list of operations said `client` and `server`, and Monitor had nothing for `consumer`.

**Cause.** Three places printed the span's side.

**Fix.** They share one function. Monitor counts servers and consumers if no kind is asked for, as it did.

**Test.** `all_of_jaegers_routes_give_a_message_the_same_kinds`.

**Left as it is.** `/metrics/services` counts a consumer's work as `SPAN_KIND_SERVER`, since rules that follow the manual would stop watching consumers otherwise. The manual now says so.
