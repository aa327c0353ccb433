# Are sure links and traces right?

The aim is that links and traces rated 0.9 or more are at least 90% right in every process, without doubting what is right.

## How it was measured

Each input was linked once by `reconstruct --live`, with `1cf00ac1` and with `2379b9e8`. The simulated ones have seeds 201 to 206, which no check uses. They were in no fit when this was measured. The recordings are older, and some were tuned on.
A process counts if it has 50 sure links, or is in 50 sure traces. A trace counts against every process that it passes, whichever of them went wrong.
An error is the mean distance between rating and truth, in points, over ten bands. Each cell has the figure before, and then now.

| Input | Sure links that are right in the worst process, % | Sure traces that are exact there, % | Links' error | Traces' error | Users' traces that are sure and exact, % |
| --- | --- | --- | --- | --- | --- |
| `busy` | 99.6; 99.6 | 98.7; 98.7 | 0.3; 0.3 | 2.0; 2.2 | 89.1; 87.3 |
| `incident` | 99.4; 99.4 | 95.9; 96.0 | 1.5; 1.5 | 2.3; 2.7 | 69.2; 65.2 |
| `marrowgate` | 99.2; 99.2 | 96.7; 96.7 | 0.2; 0.2 | 2.3; 4.2 | 60.2; 54.9 |
| `shop`, simulated | 99.9; 99.9 | 97.2; 97.6 | 0.1; 0.2 | 1.2; 2.0 | 95.5; 93.4 |
| `production`, from timing | **87.3**; **87.3** | 94.0; 95.6 | 2.6; 2.7 | 4.1; 5.0 | 70.0; 69.0 |
| `production`, with shared values | 95.0; 96.3 | **79.5**; **84.0** | 1.6; 1.6 | 3.6; 4.4 | 76.8; 75.3 |
| `production`, with probes | **88.4**; **88.4** | **86.8**; 92.2 | 1.6; 1.6 | 3.4; 4.2 | 80.5; 78.2 |
| A capture of Go | 99.7; 99.7 | 99.4; 99.4 | 0.4; 0.4 | 0.9; 0.9 | 92.2; 91.9 |
| Of Java | 99.7; 99.7 | 99.3; 99.3 | 0.3; 0.3 | 0.9; 0.6 | 94.4; 94.3 |
| Of Node | 100.0; 100.0 | 100.0; 100.0 | 0.1; 0.1 | 1.2; 1.0 | 99.1; 98.2 |
| Of Node in an incident | 99.7; 99.7 | 99.8; 99.8 | 0.3; 0.3 | 1.9; 2.3 | 94.1; 91.7 |
| A real stack, healthy | 96.7; 96.7 | 91.8; 90.3 | 1.0; 0.9 | 1.3; **10.6** | 33.6; 27.9 |
| With a slow database | 97.4; 97.2 | 94.6; 94.4 | 1.3; 1.2 | 3.5; 3.6 | 65.6; 65.6 |
| With a failure behind TLS | 97.7; 97.7 | 95.0; 95.0 | 0.6; 0.6 | 3.1; 3.1 | 62.9; 62.7 |
| With a dead gRPC server | 97.4; 97.4 | 92.5; 92.5 | 0.8; 0.8 | 3.2; 3.0 | 65.3; 64.9 |
| Its Express, after an overload | none; none | none; none | **16.8**; **16.8** | 1.1; 1.1 | 0.0; 0.0 |
| TraceWeaver's hotel | 100.0; 100.0 | 100.0; 100.0 | 0.3; 0.3 | 1.0; 0.9 | 95.8; 95.8 |
| Its media | 99.5; 99.5 | none; none | 1.1; 1.1 | **11.3**; **11.3** | 0.1; 0.1 |
| Its Node demo | 100.0; 100.0 | 100.0; 100.0 | 0.2; 0.2 | 1.2; 1.0 | 96.6; 96.6 |

## What it shows

- Every process of every recording meets the aim, and so does each of four simulated workloads.
- `production` does not quite. Sure links were 87 to 89% right in 2 of 309 processes from timing, and in 1 of 358 with probes, as before. They had 86 to 321 such links.
  With shared values, sure traces were under 90% exact in 9 of 134 processes, against 17 of 147. The worst three had about 50 each. These are not traced.
- Sure and exact traces fell by up to 6 points, while those that stay sure are at most 0.6 points more often exact. Requests now carry doubt for calls that they may lack, and most were rated too low already.
- **The healthy stack's error is a regression.** `holders.rs` takes the mean rating of one route of Express from 57 to 12%, where 56% are exact. That process gets few links right in its first 15 s, and the doubt lasts for about 30 s after it has recovered. It is not mended.
