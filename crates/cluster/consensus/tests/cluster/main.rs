//! Whole clusters in the simulation.

mod coming_back;
mod load;
mod membership;
mod one_history;
mod random_faults;
mod releases;
mod replaced_founders;
mod rig;
mod service;
mod sound_majority;

/// Runs a story on a running cluster, with several seeds.
fn on_cluster<F: Future<Output = ()>>(nodes: usize, story: impl Fn(rig::Rig) -> F) {
    for seed in 0..10 {
        reqpath_platform::simulation::run(seed, async |world| story(rig::Rig::running(world, nodes).await).await);
    }
}
