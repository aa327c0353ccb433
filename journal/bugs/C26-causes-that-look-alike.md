# C26, A62, A63, A68: causes that leave the same records

**Found by** an independent reader of the journal (a model). Each keeps a test that is expected to fail.

| | One truth | The other | The answer | What could tell them apart |
| --- | --- | --- | --- | --- |
| C26 | A caller with one callee loses one answer in eight, which is sent again after 200 ms | One statement in eight takes 200 ms | The callee, hedged, with the caller as its rival | A count of packets that were sent again. Spans have none |
| A68 | Users ask one route for ten times as many heavy things | The database has become slow for more of the same | The database, hedged | The request's body, which is not kept. For SQL, the statements' texts, which roll-ups do not hold |
| A63 | A caller fails half of its requests before it calls, and its callee fails the rest | A breaker lets half of the calls through | One incident, of the callee | Nothing until one of them is mended |
| A62 | A receiver with no agent is frozen, and its kernel acknowledges two small messages a second at once | It reads them | No mark | An agent on its host, which sees the unread bytes |

**Mended of A63.** Two faults on one route were one incident even where neither could explain the other, as with two callees of one service. They are two if both are clearly where failures began,
neither has become slower, and neither passes the other's trouble on. The test is `they_are_two_if_neither_explains_the_other_and_each_ends_by_itself`.
