# K641 to K643: breaches in new drawn scenes

**Found by** the scene generator. All are open, and no fix has been tried yet. Those of seeds 8000 to 8999 were as wrong before the mends for seeds 7000 to 7999.

| Id | Seed | The truth | The answer |
| --- | --- | --- | --- |
| K641 | 8031 | `hints` fails 60% from 37 s. `index` fails all from 72 s, which harms no request | `index` is surely where the failures began, in 19 overviews and an incident |
| K642 | 8516 | Two faults that add 12 and 25 s end 10 and 5 s into the period | Calm |
| K642 | 8551 | The share of `pay`'s requests that hang falls from 3% to 1.5% | Its incident is over 24 s later |
| K643 | 7064 | `stock` refuses until 78 s. From 88 s `catalog` fails before it calls | The watch's looks clearly accuse `stock` until 210 s. By reading, refusals since the onset explain any missing calls |

The first three have a test that is expected to fail. The generator's judge passes K643, since it accepts any service that has had a harmful fault.
