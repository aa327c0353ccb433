# What the fixes cost

`5935a2f`, before the fixes, against `216d3cc`, 144 commits later. A cluster handles 50% more spans per CPU second on `marrowgate`, and **10% fewer on
`production`**. `reconstruct` takes 29% less CPU, but **25% longer on 32 cores**. All twelve runs of `reqpath bench` passed. No cause was looked for.

## Method

Release builds ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GiB. Each workload had a fresh machine.
Three nodes and the generator shared it, over loopback. The leader, which was node 1 every time, was killed 25 s after the command began.

```sh
cargo build --release --locked -p reqpath && PATH=$PWD/target/release:$PATH
run() {
  dir=$(mktemp -d)
  reqpath bench "$@" --seconds 40 --after 10 --seed 7 --prompt-agents --port 7700 --dir "$dir" &
  sleep 25
  leader=$(reqpath status --json --from http://127.0.0.1:7700 | jq -r '.nodes[] | select(.leader) | .url[-1:] | tonumber + 1')
  kill -9 "$(cat "$dir"/reqpath-*/node-"$leader".pid)"
  wait
}
run marrowgate --scale 0.2 --sample 0.03    # 617,000 spans a second
run production --scale 0.06 --sample 0.1    # 189,000

reqpath sim marrowgate --scale 0.04 --seconds 30 --seed 7 --evidence --out rec    # 3.9M spans, written by 5935a2f for both
/usr/bin/time reqpath reconstruct rec/spans.jsonl --out traces.jsonl              # and under taskset -c 0-3
reqpath score rec traces.jsonl
```

Each commit ran its own `reqpath bench`. The later one checks more, and draws its sample for links and completeness after the run, so a small difference in those may be the
benchmark's. There is one seed.

## Results

Medians, with ranges. Bold is worse in every run than in any run before.

| | `marrowgate`, before | After | `production`, before | After |
| --- | --- | --- | --- | --- |
| Thousands of spans per CPU second | 79.6 (75.5–85.7) | 119.1 (117.1–119.8) | 37.1 (36.1–38.5) | **33.3 (32.9–33.4)** |
| Time to final, p50, s | 1.26 (1.26–1.29) | 0.68 (0.67–0.69) | 1.01 (0.98–1.01) | 0.65 (0.62–0.66) |
| Time to final, p99, s | 2.78 (2.33–3.35) | 2.04 (1.98–3.15) | 3.87 (3.78–4.55) | 3.48 (3.44–4.30) |
| Longest acknowledgement, s | 1.73 (1.73–1.84) | 1.71 (1.66–1.74) | 1.82 (1.71–1.91) | 1.68 (1.67–1.71) |
| Requests complete in time, % | 99.81 (99.80–99.89) | 99.81 (99.75–99.84) | 99.63 (99.49–99.79) | **99.27 (99.22–99.37)** |
| Traces marked complete, % | 98.74 (98.68–99.02) | 98.37 (98.36–98.71) | 97.14 (97.12–97.18) | 97.25 (96.86–97.49) |
| Links right, % | 98.63 (98.55–98.65) | 98.62 (98.58–98.64) | 95.35 (94.99–96.52) | 96.37 (95.20–96.72) |
| On busy instances, % | 99.22 (99.17–99.24) | **98.66 (98.62–98.71)** | 94.23 (94.04–94.92) | 95.96 (95.38–96.33) |
| Peak memory of a node, MiB | 1,769 (1,764–2,071) | 1,654 (1,632–1,655) | 1,449 (1,425–1,554) | 1,420 (1,391–1,575) |
| Bytes a span and copy on disk | 14.8 (all three) | **15.5 (15.4–15.5)** | 16.3 (16.2–16.3) | **18.7 (18.7–19.2)** |
| Runs that passed | 3 | 3 | 3 | 3 |

No miss was a late trace. All were marked `agent_dropped`, but for three `calls_missing` in one later run. On `production` they rose from 33–82 a run to 102–126.

| `reconstruct` | Runs of each | Before | After |
| --- | --- | --- | --- |
| Thousands of spans a second, 32 cores | 6 | 805 (787–879) | **642 (537–663)** |
| The same on 4 cores | 3 | 435 (412–450) | 547 (511–549) |
| Thousands of spans per CPU second, 32 cores | 6 | 92 (87–97) | 130 (117–133) |
| Peak memory, 32 cores, MiB | 6 | 872 (857–885) | **918 (904–927)** |
| Links right, % | 3 | 99.01 | 99.07 |

It now keeps about five of 32 cores busy, where it kept nine.

## The later fixes

`5ea3ba6` against `b982db9`, on `production` by the same method. All six runs passed. The ranges overlap, but for memory. Catching up, which now gives memory back sooner, was not timed.

| | Before | After |
| --- | --- | --- |
| Thousands of spans per CPU second | 33.3 (33.1–35.7) | 32.3 (30.5–33.8) |
| Time to final, p50, s | 0.67 (0.66–0.68) | 0.69 (0.68–0.73) |
| Time to final, p99, s | 3.64 (2.80–4.05) | 3.15 (3.08–4.68) |
| Longest acknowledgement, s | 1.50 (1.44–1.58) | 1.76 (1.57–1.94) |
| Requests complete in time, % | 99.20 (99.15–99.21) | 99.24 (99.20–99.31) |
| Links right, % | 96.09 (95.91–96.77) | 96.25 (96.11–96.73) |
| Peak memory of a node, MiB | 1,492 (1,438–1,553) | 1,407 (1,392–1,409) |

## Nearly all the fixes

`5935a2f` against `ccf54b3`, by the same method. All twelve runs passed. The machine that ran `marrowgate` was slower and noisier than before, so compare its gain of 49%, and not its figures.
`reconstruct` was not timed, nor the agent. The few later fixes were not measured.

| | `marrowgate`, before | After | `production`, before | After |
| --- | --- | --- | --- | --- |
| Thousands of spans per CPU second | 69.0 (63.7–69.8) | 102.8 (91.2–104.0) | 37.2 (37.1–38.7) | **33.7 (32.8–35.9)** |
| Time to final, p50, s | 1.29 (1.28–1.30) | 0.70 (0.70–0.71) | 0.96 (0.93–0.99) | 0.67 (0.66–0.69) |
| Time to final, p99, s | 3.55 (2.67–3.68) | 3.14 (2.98–3.50) | 3.73 (3.11–4.09) | 3.07 (2.63–3.76) |
| Longest acknowledgement, s | 1.58 (1.56–1.70) | 1.87 (1.68–1.95) | 1.65 (1.48–1.85) | 1.83 (1.67–1.93) |
| Requests complete in time, % | 99.78 (99.72–99.80) | 99.68 (99.66–99.85) | 99.64 (99.64–99.72) | **99.25 (99.11–99.34)** |
| Traces marked complete, % | 98.66 (98.53–98.86) | **98.34 (98.07–98.41)** | 97.49 (96.97–97.56) | 97.36 (97.11–97.55) |
| Links right, % | 98.63 (98.63–98.65) | 98.52 (98.48–98.65) | 96.27 (96.07–96.52) | 96.66 (95.67–97.14) |
| On busy instances, % | 99.25 (99.04–99.33) | **98.52 (97.86–98.63)** | 94.99 (94.41–95.13) | 95.94 (95.39–96.34) |
| Peak memory of a node, MiB | 1,752 (1,660–1,995) | 1,738 (1,710–1,742) | 1,505 (1,451–1,597) | 1,423 (1,392–1,466) |
| Bytes a span and copy on disk | 14.8 (all three) | **15.4 (15.4–15.5)** | 16.2 (16.0–16.2) | **19.1 (19.1–19.2)** |
| Runs that passed | 3 | 3 | 3 | 3 |

Every miss was marked `agent_dropped`. On `production` they rose from 44–59 a run to 107–147.

## Installing and testing `216d3cc`

| Command | Outcome |
| --- | --- |
| `scripts/check-install`, in a copy with `git init` | Passed in 210 s, beside another build |
| `cargo run --release -- demo` | Served the page and traces, and showed the incident. On SIGINT it exited 0, and left no process or data |
| `cargo test --workspace --no-fail-fast` | **One failure, and not finished** when stopped after 630 s, of which 150 were the build. 1,057 had passed and 3 were ignored. It had reached `reqpath-store`, so the rest and the doc tests did not run |

The failure was `traps::a_ten_minute_request_outlives_every_node_and_does_not_pin_the_ingest_log` in `reqpath-faults`, at `verdict.prompt_complete.of > 0 && verdict.prompt_misses.is_empty()`.
Run apart from the rest at `1d7e1af`, 10 commits later, it passed twice. It was not run again at `216d3cc`, so it was either mended or fails only at times.
