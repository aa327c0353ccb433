# N36 to N48: some checks are looser than their aims

**Found by** the project's own tests, benchmarks and reviews. These are still open, and no fix has been tried since 0.3.0. The causes are the likeliest ones.

**How it shows.** Some checks were loosened when ratings became bounds, excuse known faults, draw too few scenes to fail, or are unsteady. `bench` takes no census of a run that outlasts retention. The manual contradicts itself in places.

| Id | Check |
| --- | --- |
| N36 | `.ci/checks/accuracy` allows an error of 11 points in traces' ratings, where the aim was 5. Its floors on sure links fell |
| N37 | The linker's tests lowered their floors on sure requests, one of them to zero |
| N38 | The browser's scene passes a request id on, which hides N31 |
| N39 | The shop is judged from recordings of 0.2.0's agent |
| N40 | The scorer no longer holds work after a timeout against its request |
| N41 | `new_agents.rs`, `drawn.rs`, `--exact` and `bench` each excuse a known fault |
| N42 | CI draws 20 scenes and 60 processes, for faults of 1 in 2,000 |
| N43 | Nine of ten pinned scenarios pass with their bug planted |
| N44 | `hand-offs` has floors under its aim for six cases and none for three, and is unsteady under load |
| N45 | The simulated processors' prices and two other constants were fitted to pass |
| N46 | Nearly every second run of CI failed while 0.3.0 was made |
| N47 | Some limits in the manual were written after failing runs |
| N48 | Never checked: 2,400 returning agents, Linux 5.15, Arm64, and a real SQL Server or Cassandra |

**Cause.** Bounds were set from results, and not from aims.

**Test.** There is none yet.

## New checks that second readers found too weak

| Check | It misses |
| --- | --- |
| The lag in the scenarios with two sites | Every node being benched or down, since those report no lag, and spans left unsealed behind a moving horizon |
| The standstill in the scenarios with backlogs | A stop of under about 24 s that follows a long starved step. Those seeds also miss K1013's race, which only unit tests catch |
| The scene of N6 | A lost span beside a doubled one, as it compares only totals |
