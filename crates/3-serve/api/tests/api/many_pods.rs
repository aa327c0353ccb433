//! Labels over more instances than a node's memory allows at once.

use std::sync::Arc;

use async_trait::async_trait;
use reqpath_records::{Instance, Labels, Trace};
use reqpath_store::{Backend, Engine, MemoryTraces, Outcome, QueryError, Segment, SegmentTable, Task};
use serde_json::{Value, json};

use crate::support::{Cluster, Request, Server, traffic};

struct Small(MemoryTraces, Option<usize>);

#[async_trait]
impl Backend for Small {
    async fn table<T: Send>(&self, read: impl for<'a> FnOnce(&'a SegmentTable) -> T + Send) -> Result<T, QueryError> {
        self.0.backend().table(read).await
    }

    fn members_max(&self) -> Option<usize> {
        self.1
    }

    async fn run(&self, task: &Task, segments: Vec<Segment>) -> Outcome {
        self.0.backend().run(task, segments).await
    }
}

/// Ten requests a second. Every other one is served by a pod that lives for a second, and the rest by one that stays.
fn churn() -> Vec<Trace> {
    let mut traces = traffic(0..1000, |number, usual| Request { fails: number % 7 == 0, ..usual });
    for (number, trace) in traces.iter_mut().enumerate() {
        let (pod, cart) = (number / 10 * (number % 2), &mut trace.spans[2].span);
        cart.instance = Instance::named(&format!("h{}", pod % 3), "cart", &format!("cart-{pod}"));
        cart.facts.labels = Labels::new([("pod", cart.instance.name().as_str())]);
    }
    traces
}

async fn ask(traces: &[Trace], members_max: Option<usize>, question: &str) -> Value {
    let store = Small(MemoryTraces::new([]), members_max);
    traces.chunks(200).for_each(|commit| store.0.add(commit));
    let server = Server::of(reqpath_api::router(Arc::new(Engine::over(store)), Arc::new(Cluster::default()))).await;
    server.json(&format!("/api/v1/{question}"), 200).await
}

#[tokio::test]
async fn labels_that_are_read_in_parts_give_the_same_answer() {
    let traces = churn();
    for question in
        ["by=host&since=1000s", "by=host&since=1000s&until=25s", "since=1000s", "by=host&label=host=h1&since=1000s"]
    {
        let question = &format!("labels?{question}");
        let mut answers = [ask(&traces, None, question).await, ask(&traces, Some(200), question).await];
        for answer in &mut answers {
            assert_eq!(answer["coverage"].take()["partial_because"], json!([]), "{question}");
        }
        assert_eq!(answers[0], answers[1], "{question}");
    }
}

/// Each of its 20 pods has a cell in each of an overview's steps.
async fn mood_of_a_steady_fleet(since: &str) -> Value {
    let mut traces = Vec::from_iter(traffic(-19_000..1000, |_, usual| usual).into_iter().step_by(10));
    for (number, trace) in traces.iter_mut().enumerate() {
        trace.spans[2].span.instance = Instance::named("cart-host", "cart", &format!("cart-{}", number % 20));
    }
    let question = format!("overview?since={since}");
    assert_eq!(ask(&traces, None, &question).await["finding"]["mood"], "calm");
    ask(&traces, Some(200), &question).await["finding"]["mood"].take()
}

#[tokio::test]
async fn a_large_fleet_gets_its_all_clear_for_up_to_an_hour_on_a_small_node() {
    for since in ["5m", "15m", "1h"] {
        assert_eq!(mood_of_a_steady_fleet(since).await, "calm", "{since}");
    }
}

#[tokio::test]
#[should_panic(expected = "it is not known to be calm")]
async fn known_issue_a_large_fleet_gets_its_all_clear_for_many_hours_on_a_small_node() {
    assert_eq!(mood_of_a_steady_fleet("5h").await, "calm", "it is not known to be calm");
}

#[tokio::test]
async fn more_groups_than_fit_are_those_of_the_newest_part_and_the_answer_says_so() {
    let answer = ask(&churn(), Some(200), "labels?by=instance&since=1000s").await;
    let groups = Vec::from_iter(answer["groups"].as_array().unwrap().iter().map(|it| &it["values"][0]));
    assert!(groups.len() < 300 && groups.contains(&&json!("cart-999")), "{}", groups.len());
    assert!(answer["coverage"]["partial_because"].to_string().contains("older part is left out"));
}
