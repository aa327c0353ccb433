# An heir was sure of a request whose call had been sealed alone

**Found by** seed 250, after a change of bytes had reshuffled it.

**How it showed.** A complete trace, rated 0.995, lacked a stored call that said `parent_not_found`.

**Cause.** The call was sealed at once, and its doubted request waited for a late agent. The node was lost meanwhile. The heir linked the request again, and left out the sealed call, so it saw nothing to doubt.

**Fix.** A sealed call that lies in no sealed request had no parent. A request around it that is linked again is rated at most a half.
That mended only one of the seed's two traces. So a request is also doubted if it responds within a millisecond of any sealed call's return, and that is rare by chance.

**Test.** `a_next_owner_is_not_sure_of_a_request_around_a_call_that_was_sealed_alone`.

**Cost.** In the seconds that are linked again, requests around true background calls are doubted too.

**Left.** In a busy process such a call mostly lies in some other sealed request, and is noticed only if it was its request's last. A second matcher for every process would see it, at twice the cost of a takeover.
