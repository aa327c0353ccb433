# A45: shared values do not always bring a busy process to 90%

**Open. No fix has been tried.**

**Found by** measurements of `production`'s storm, where a busy instance got 88.6 to 89.5% on some seeds. Their cause is not traced.

**Test.** `known_issue_shared_values_bring_a_slow_crowd_to_nine_in_ten`. It is a generated stand-in for those runs: gaps of 8 ms at 500 requests at once, and a value in a quarter of the calls. With half it reaches 90%.

**A bound was sought.** The [oracle](../matcher-pauses.md#an-oracle-for-rows-107-and-118) was told the values too, on three calls with such gaps at 350 at once. It got 76% and the matcher 58%.
So even the true plan and gaps did not reach 90%. That is no proof: the truths that it found weighed e^107 times less than the real one, so it had not found the best.
