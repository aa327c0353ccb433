# A sure request lacks a call that was still held

**Mended** as [A37](A37-caps-under-the-judge.md). A complete trace, rated 0.994, lacks a stored call. It was seen once, among 127,134 traces.

To see it, check out `a534bd80`, change `tagged::encode` to `tagged::encode_compressed` in `books/saved.rs`, and run `overload::a_burst_that_fills_the_links_leaves_a_backlog_that_drains`.
The change only reshuffles the run. Later commits reshuffle it again and pass, which mends nothing.

A warm matcher at full effort had every span. The request took 8.1 ms, and its only call ran from 1.0 to 2.9 ms. The request left with no calls while that call was still held.
Two steps later the call left as `parent_not_found`, in the same step as a longer request that overlapped both.
`doubt_beside_undecided` does not apply, since the request answered 5.2 ms after the call's end and it looks back 2 ms.
