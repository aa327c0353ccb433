# Killing a process inside a simulation

## Problem

A simulated crash must stop every task of a node, openraft's too, and no task of another. The same seed must give the
same run. Tokio has no groups of tasks.

## Options

| Option | For | Against |
| --- | --- | --- |
| A runtime for each node, stepped together, as turmoil does | `tokio::spawn` just works | Every runtime is stepped through every millisecond, idle or not. Not built |
| **One runtime on paused time; each task is wrapped and knows its process** | Time jumps to the next timer | Code must spawn through the platform |

A rule that people must remember would fail silently: the escaped task survives the crash and hides a bug. So a spawn
hook panics, with the location, at any task that a process starts without the wrapper.

A history of 18 faults on 1 to 6 nodes costs about 0.4 s of CPU. Nearly half is openraft checking its own invariants,
which is worth keeping.

## Wrong guesses

- *`biased;` in each `select!` is enough for replay.* Tokio's `watch` channel also draws from the runtime's generator,
  which decides the order of wake-ups. Seeding it takes `--cfg tokio_unstable`, hence `.cargo/config.toml`.
- *Tokio's `unhandled_panic(ShutdownRuntime)` fails a run when a task panics.* It drops the other tasks while its
  scheduler is borrowed, and the whole test process aborted without naming the seed. This showed only once faults were
  planted to test the checker. A panic hook now wakes the main task.
