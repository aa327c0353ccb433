# Ordinary words of a trade became `{id}`

**Found by** an independent tester (a model).

**How it showed.** `/pallets`, `/demurrage` and `/consignments` were all `/{id}`, where `5935a2f` had named them.

**Cause.** K13's dictionary stopped at SCOWL's size 40, which lacks the first two. They then counted as people's names,
and outnumbered the third at its place.

**Fix.** The dictionary goes up to size 60, less every name that SCOWL, the US Census, Faker, mimesis or gender-guesser
knows. A tester found `caner` and `davit` before the last two were used; the table is from then. It also has 69
model-written terms of logistics.

**Tried.** These are words that may be named, by a script that follows the agent's rules. The two lists of trade words
are model-written. The terms were written after the first list had been tried, so only the second is held out.

| Dictionary | Of 122 freight words | Of 54 of other trades | Of 1,211 in AWS's paths | Of 32,731 rare proper names, held out |
| --- | --- | --- | --- | --- |
| Size 40, as it was | 83 | 39 | 992 | 608 |
| Size 50 | 91 | 44 | 999 | 755 |
| Size 60 | 100 | 48 | 1,000 | 870 |
| Size 70 | 106 | 50 | 1,006 | 1,242 |
| **Size 60 and the terms** | 120 | 48 | 1,000 | 871 |

**Cost.** 145 KB in the program. Of 138,172 known names 2,752 can be named, where 2,746 could. A handle that is one of
the new words can be named as `walrus` can.

**Test.** `the_words_of_a_trade_are_routes`.
