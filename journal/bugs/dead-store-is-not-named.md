# Nothing names an S3 store that is down

- **Found by:** two independent testers (models).
- **How it showed:** with the store down, no span was acknowledged and no critical alert fired. `status` had no line for it, and after a node's restart gave no answer.
- **Cause:** the table of blobs takes the store for a holder that is always up. `ReqpathDataUnreachable` did not read `reqpath_hosts_unaccounted`, though the docs said so.
- **Fix:** each node notes when its writes or reads have gone unanswered for 10 s. The status then has `storage.store_fault` and answers with what it knows, and `ReqpathStoreFailing` fires.
- **Tried:** a probe would pass a store that answers reads and refuses writes, so real requests are watched.
- **Cost:** none. A node that asks the store nothing for a minute knows nothing.
- **Test:** `a_store_is_failing_once_its_errors_or_its_silence_have_lasted_and_until_it_answers` in `crates/cluster/blobs/src/outage.rs`, and `deploy/alerts.test.yml`.
