# K247: an overload on one core drains far more slowly than it did (open)

**Found by** an independent tester (a model).

**How it showed.** Three new nodes share one core, and get 8.5 million spans in 30 s. `f070e7d` held the agents back, and had sealed all after 90 s. `1cf00ac1` took all in 43 s, and had 2.1 million pending after 163 s. Each ran once, beside other work.

**Cause.** Nothing is stuck, and nothing is lost. It has two parts.

- In the first 55 s only 3,000 spans were sealed. Slices gave way to new ones before their lanes had finished a trace, while the main lanes rested. That work was wasted.
- After that about 60,000 spans a second were sealed, against at least 95,000. A profile shows no one cause: a third is in the matchers.

Without the waste it would still take about 160 s, so the second part decides. That needs a cheaper span, and no mend was tried.

**Test.** `known_issue_a_trace_is_final_or_marked_in_time_in_an_overload` has the broken promise. None has the cost.
