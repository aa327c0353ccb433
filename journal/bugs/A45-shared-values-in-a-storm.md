# A45: shared values do not always bring a busy process to 90%

**Open. No fix has been tried.**

**Found by** measurements of `production`'s storm, where a busy instance got 88.6 to 89.5% on some seeds. Their cause is not traced.

**Test.** `known_issue_shared_values_bring_a_slow_crowd_to_nine_in_ten`. It is a generated stand-in for those runs: gaps of 8 ms at 500 requests at once, and a value in a quarter of the calls. With half it reaches 90%.
