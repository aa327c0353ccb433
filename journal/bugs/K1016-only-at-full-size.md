# K1016, K1018: faults that only many machines show

**Found by** an independent tester (a model). No fix has been tried yet. Causes are from reading, and none is confirmed by a fix.

## K1016

**How it shows.** At full size, workers lose their leases with no fault but stolen processor time: three times in ten minutes.

**Cause.** Not traced.

**Test.** Only many machines show it: `reqpath bench --worst-day` at full size.

## K1018

**How it shows.** At full size, searches meet calls that came late, as traces of their own. That failed the benchmark in four runs of five.

**Cause.** Not traced.

**Test.** Only many machines show it: `reqpath bench` at full size.
