# A request was sure without its stored call

**Found by** the fault simulation, in seed 1300575.

**How it shows.** A request is complete at 0.994, and its call is stored apart as `parent_not_found`.

**Cause.** Neither the seed's restarts nor its clock, as was first thought. Requests of that kind wait, sometimes make a call, and then answer at once. This one paused for 25 ms after its call.
Its length fitted a request with no call, so the matcher let it go in the same round, rated by the history of its kind. That a call lay inside it which nobody claimed did not count. That call left half a second later.

**Fix.** `link/src/unwanted.rs`, for both matchers: a finished call that nobody claims, and that is no background work, is shared among the requests that contain it. It changes no link.
Assembly cannot help, since the request may be sealed before the call comes.

**Tried.** 3,000 generated requests, as the mean of four seeds. Sure ones that lack a call fell from 3.2 to 1.2 at 30 a second, and from 8.8 to 5.8 at 100.

**Cost.** Sure requests fell by 0.2 and 0.5 points there, and not at all without the pauses.

**Left.** A process with over 64 spans in hand, a call that lies in seven or more requests, and one that lies in a request which is still open and may not have bid.
Even in a quiet process, a request is not doubted if it has another call of that method, if its method makes that call in 5% of requests or fewer, or if such calls often have no taker.

**Tests.** `a_request_that_pauses_after_its_call_is_not_sure_without_it`, seen to fail without the fix: of its 12 such requests two lose their call, and one was at 0.997.
The first case that was left is mended [below](#in-crowds). The seed is in `seeds_that_once_failed_pass_with_true_reasons`.

## In crowds

The strict judge then failed two simulated bursts and three scenarios of real nodes on `busy`, with 2 to 276 traces each. We guessed at slices and takeovers, but the linker alone shows it.

**Bursts,** with 150 to 600 requests a second in a process. Each row is 40 seeds of the fault tests' mesh, or 1.4 million requests, unless said.

| Rule | Requests over 0.99 that later lost a call | Rated over 0.9 |
| --- | --- | --- |
| As above | 24 calls | 98.66% |
| No limit on the spans in hand | No change in 6 seeds: the other exceptions hid them | |
| Open requests and repeated methods count too, with weights | 4 calls | 98.63% |
| Also calls that a staying request only half believes in. **Taken** | 2 calls of one request, probably the flow engine's, and none in 60 fresh seeds | 98.61% |
| The same with no weights | None in those 60 | 98.53% |

With half the usual doubt for a class that often has no taker, sure requests beside background calls fell from over 97% to 94.8%. That doubt is now at most 0.05.

**`busy`,** with 500 requests at once. There the victim has taken another's call, so it is not short of one, and a lost call lies in hundreds of requests. `link/src/lost_calls.rs` holds all of a
crowd's requests at 0.99 while their process loses calls, for every engine. Of 166,000 requests, victims over 0.99 fell from 0, 25 and 29 at efforts of 1, 0.5 and 0.2 to none.

That is blunt. The share rated over 0.99 fell from 82% to 30%, though only 0.03% of those had a wrong link; the share over 0.9 is unchanged. Holding each request until all calls within it are decided
would be exact, but adds half a second to every busy trace, and does not cover a rival that another linker takes up after a slice or a node's loss. It was not built.
