# A call that is sent after its response passes for background work

- **Found by:** an independent tester (a model). It is part of [K8](K8-wrong-and-sure.md).
- **How it showed:** with a call 10 ms after each response of one method, 80% of links were right and half of the sure traces lacked a call. There was no flag.
- **Cause:** A search ends 2 ms after the response, and the request has often left before the call is seen. No sign told such a class from background work.
- **Fix:** `late_calls` follows what either matcher gives. It counts the responses before a class's lone calls against those after them, by lag, and once an excess is
  shown gives each call to the likeliest response. Its expected errors lower the expected accuracy, and the confidence of that method's requests.
- **Tried:** generated processes of two methods, from second 15 (from second 10 before). One seed each.

| requests a second, and the lag | links before | after | sure traces right, before | after |
| --- | --- | --- | --- | --- |
| 1; 10 ms | 79.9% | 97.6% | 50% | 94% |
| 10; 10 ms | 80.3% | 99.4% | 51% | 98% |
| 10; 10 ms, to a callee that requests await too | 80.3% | 99.5% | 51% | 98% |
| 100; 10 ms | 79.6% | 97.6% | 45% | 100% |
| 500; 10 ms | 79.4% | 88.5%, flagged | 48% | 99% |
| 100; 20 ms, widely spread | 79.5% | 85.4%, flagged | 49% | 97% |
| 10; 50 ms, widely spread | 80.3% | 89.4% | 51% | **83%** |
| 3; 1 s | 79.2% | 85.7% | 48% | **64%** |

  The last two take 20 to 30 s of their 40 to be shown. A lower bar would be quicker, but about a hundred stretches of lag are tried for each pair of
  class and method. In a crowd the matcher takes a third of such calls for ones that another request did not await, so those are moved too.
- **Cost:** a process with irregular background work keeps its last 10 s of responses, up to 8,192.
- **Left:** these are not linked, though their requests are [mostly doubted](sure-before-late-calls-are-shown.md): the first 20 or so calls, also after a move to another node; a lag of over 2 s or 64 responses; and periodic requests, whose late call cannot be told from a timer's.
- **Tests:** `crates/2-trace/link/tests/link/late.rs`, with its `known_issue` tests.

The fix took [a job that waits for a lock](job-behind-a-lock.md) for a late call.
