//! SDKs' spans under an operator's orders.

use reqpath_catalog::RetentionOrder;
use reqpath_faults::simulated::{SECOND, Scenario};
use reqpath_node::operator::Order;
use reqpath_records::TraceId;
use tokio::time::{Instant, sleep};

#[test]
fn a_shortened_retention_takes_the_old_spans_out_of_a_merged_parcel() {
    let scenario = Scenario { nodes: 1, ..Scenario::calm(1) };
    let script = scenario.run_bare(async |cluster| {
        let (server, mut sent) = (cluster.any(), Vec::new());
        for id in (1..=256).map(TraceId) {
            server.export_sdk_trace(id, 0, "work").await?;
            sent.push((id, Instant::now()));
            sleep(SECOND / 2).await;
        }
        sleep(3 * SECOND).await;
        let parcels = || server.catalog().unwrap().read(|it| (it.parcels.all().len(), it.parcels.expired));
        assert_eq!(parcels(), (1, 0));
        let retention = RetentionOrder { all: Some(60 * SECOND), ..RetentionOrder::default() };
        cluster.order(Order::Retain { retention, may_shorten: true }).await?;
        for _ in 0..7 {
            sleep(10 * SECOND).await;
            let counts = server.count_sdk_spans(&Vec::from_iter(sent.iter().map(|it| it.0))).await?;
            for (age, &count) in sent.iter().map(|it| it.1.elapsed()).zip(&counts) {
                assert!(if count == 0 { age > 59 * SECOND } else { age < 67 * SECOND }, "{count} after {age:?}");
            }
        }
        assert_eq!(parcels(), (0, 3 * 256));
        Ok(())
    });
    script.unwrap();
}
