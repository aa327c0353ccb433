//! Round trips and fuzzing of what agents send. `PROPTEST_CASES` and `PROPTEST_RNG_SEED` widen the search.

use bytes::Bytes;
use proptest::collection::{btree_map, vec};
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;
use reqpath_records::*;

fn time() -> impl Strategy<Value = i64> {
    prop_oneof![-TIME_NS_MAX..=TIME_NS_MAX, Just(TIME_NS_MAX), Just(-TIME_NS_MAX), 0..SECOND_NS]
}

fn name() -> impl Strategy<Value = Name> {
    select(&["", "GET /orders/{id}", "billing", "größe ✓"][..]).prop_map(Name::new)
}

fn endpoint() -> impl Strategy<Value = Endpoint> {
    let usual = select(&["10.0.0.1:80", "10.0.0.2:80", "[::1]:443"][..]).prop_map(|text| text.parse().unwrap());
    prop_oneof![usual, any::<(std::net::IpAddr, u16)>().prop_map(|(ip, port)| Endpoint::new(ip, port))]
}

prop_compose! {
    fn facts()(
        [protocol, outcome, exchange, rule] in any::<[Option<u8>; 4]>().prop_map(|codes| codes.map(|it| Some(it? % 16))),
        (real_peer, statement) in (option::of(endpoint()), option::of(name())),
        [observed, message_key] in any::<[Option<u64>; 2]>(),
        (start_lag_us, end_lag_us) in any::<(Option<i32>, Option<i32>)>(),
        ids in vec(any::<u64>().prop_map(Fingerprint::of), 0..=Ids::MAX),
    ) -> Facts {
        Facts {
            protocol: protocol.map(Into::into), outcome: outcome.map(Into::into), exchange: exchange.map(Into::into),
            real_peer, statement, observed: observed.map(SpanId), observed_by: rule.map(Into::into),
            observed_as: rule.map(Into::into), observed_chance: outcome.map(reqpath_records::Chance::of_percent),
            unproven: Vec::from_iter([protocol, exchange].into_iter().flatten().map(Into::into)).into(),
            start_lag_us, end_lag_us, made_lag_us: end_lag_us.xor(start_lag_us), ids: ids.try_into().unwrap(),
            labels: statement.and_then(|it| reqpath_records::Labels::new([("version", it.as_str())])),
            strain: Vec::from_iter(observed.map(|it| reqpath_records::Strain::from(it as u8 % 7))).into(),
            key_check: observed.and_then(|it| std::num::NonZeroU32::new(it as u32)), process_age_s: end_lag_us.map(|it| it as u32),
            message_key: message_key.map(Fingerprint::of), destination: observed.xor(message_key).map(Fingerprint::of),
            trace_context: reqpath_records::TraceContext::new(
                message_key.map(|it| reqpath_records::TraceId(u128::from(it) << (it % 65))), observed.map(SpanId),
            ),
        }
    }
}

fn instance() -> impl Strategy<Value = Instance> {
    (name(), name()).prop_map(|(service, name)| Instance::new("h1".into(), service, name))
}

prop_compose! {
    fn coverage()(
        (boot, run, began_ns, from_ns) in (any::<u64>(), any::<u64>(), time(), time()),
        losses in vec((time(), time(), option::of(instance()), option::of((endpoint(), endpoint()))), 0..3),
        spots in vec((select(&Blindness::ALL[..]), option::of(instance()), time(), time(), 0..=100_u8), 0..3),
    ) -> Coverage {
        let blind_spots = Vec::from_iter(spots.into_iter().map(|(kind, instance, from_ns, until_ns, percent)| {
            BlindSpot { kind, instance, from_ns, until_ns, chance: Chance::of_percent(percent) }
        }));
        let loss = |(from_ns, until_ns, instance, connection)| Loss { from_ns, until_ns, instance, connection };
        Coverage { boot, run, began_ns, from_ns, losses: losses.into_iter().map(loss).collect(), blind_spots }
    }
}

fn process() -> impl Strategy<Value = Process> {
    let pairs = || vec((name(), name()), 0..3);
    (instance(), pairs(), pairs()).prop_map(|(instance, labels, evidence)| Process { instance, labels, evidence })
}

prop_compose! {
    fn span()(
        facts in option::weighted(0.2, facts()).prop_map(Option::unwrap_or_default),
        (id, id_shift) in (any::<u64>(), 0..64u32),
        (service, method) in (name(), name()),
        (start_ns, end_ns) in (time(), option::of(time())),
        (local, peer) in (endpoint(), endpoint()),
        (client, seq, status, error, opaque) in any::<(bool, u32, u16, Option<bool>, bool)>(),
        extras in any::<[Option<u32>; 4]>(),
    ) -> Span {
        let [req_bytes, resp_bytes, thread, end_thread] = extras.map(Option::unwrap_or_default);
        Span {
            id: SpanId(!(id >> id_shift)), ordinal: 0, instance: Instance::new("h1".into(), service, service),
            kind: if client { Kind::Client } else { Kind::Server },
            method, start_ns, end_ns, local, peer, seq, status, error, opaque,
            req_bytes, resp_bytes, thread, end_thread, facts,
            shares: extras[0].map(|other| SpanId(u64::from(other) << (other % 33))),
        }
    }
}

prop_compose! {
    fn batch()(
        watermark_ns in time(),
        (spans, open) in (vec(span(), 0..12), vec(span(), 0..3)),
        addresses in vec(endpoint().prop_map(Endpoint::ip), 0..3),
        anchor in option::of((time(), time())),
        (lossy, last) in any::<(bool, bool)>(),
        (coverage, processes) in (option::of(coverage()), vec(process(), 0..2)),
    ) -> Batch {
        let anchor = anchor.map(|(offset_ns, uncertainty_ns)| ClockAnchor { offset_ns, uncertainty_ns });
        Batch { host: "h1".into(), watermark_ns, spans, open, addresses, anchor, lossy, last, coverage, processes }
    }
}

prop_compose! {
    /// In the second, open spans stay open or end, and connections go on.
    fn batches_in_turn()(first in batch(), second in batch(), fates in vec(any::<(Index, u8, bool)>(), 0..16)) -> [Batch; 2] {
        let (mut second, earlier) = (second, [&first.spans[..], &first.open].concat());
        for (which, fate, is_open) in fates.into_iter().filter(|_| !earlier.is_empty()) {
            let (span, rest) = earlier[which.index(earlier.len())..].split_first().unwrap();
            let next = Span { id: SpanId(span.id.0 ^ u64::from(fate)), seq: span.seq.wrapping_add(span.req_bytes), ..*span };
            let list = if is_open { &mut second.open } else { &mut second.spans };
            match fate % 5 {
                0 => list.extend([span].into_iter().chain(rest)),
                1 => list.push(Span { end_ns: Some(second.watermark_ns), ..*span }),
                2 => list.push(Span { status: fate.into(), seq: next.seq.wrapping_add(u32::from(fate) << 24), ..next }),
                3 => list.extend([next; 3]),
                _ => list.push(next),
            }
        }
        second.processes.extend(first.processes.iter().filter(|_| second.lossy).cloned());
        [first, second]
    }
}

prop_compose! {
    fn shipment()(
        (stream, first, captured, ended) in any::<(u64, u32, u32, bool)>(),
        bodies in vec((any::<u32>(), time(), vec(any::<u8>(), 0..40)), 0..4),
        (dropped, unseen) in (btree_map(name(), 0..99u64, 0..3), btree_map(name(), any::<u64>(), 0..3)),
        gaps in vec((time(), time()).prop_map(|(from_ns, until_ns)| CaptureGap { from_ns, until_ns }), 0..3),
        position in option::of((any::<u64>(), option::of((0..1u64 << 40, time())), time())),
    ) -> Shipment {
        let cut_offset_ns = position.map_or(0, |(.., offset_ns)| offset_ns);
        let position = position.map(|(run, after, _)| {
            let unsent = run.is_multiple_of(2).then_some(reqpath_records::Unsent { first_number: run >> 20, at_ns: cut_offset_ns, is_from_disk: run.is_multiple_of(4) });
            let parting = BatchId { number: run >> 30, cut_ns: cut_offset_ns / 2 };
            let overtaken = run.is_multiple_of(3).then_some(reqpath_records::Overtaken { stream: StreamId(!run), spans: run >> 20, last_number: parting.number, parting: run.is_multiple_of(2).then_some(reqpath_records::Parting { cut_ns: parting.cut_ns, since_ns: cut_offset_ns / 3, first_unsent: run >> 31 }) });
            Position { run: StreamId(run), after: after.map(|(number, cut_ns)| BatchId { number, cut_ns }), unsent, overtaken, parting: run.is_multiple_of(5).then_some(parting) }
        });
        let batches = (first.into()..).zip(bodies).map(|(number, (spans, cut_ns, body))| {
            EncodedBatch { number, spans, cut_ns, cut_offset_ns, body: body.into() }
        });
        let captured = captured.into();
        let report = StreamReport { captured, acknowledged: 3, in_flight: 4, dropped, unseen, gaps, ended };
        let finished = position.filter(|_| ended).map(|it| reqpath_records::Finished { stream: it.run, report: report.clone(), cluster: stream, received_ns: cut_offset_ns });
        Shipment { host: "h1".into(), stream: StreamId(stream), report, batches: batches.collect(), position, finished: Vec::from_iter(finished) }
    }
}

type Edits = Vec<(Index, u8, u8)>;

fn edits() -> impl Strategy<Value = Edits> {
    vec((any::<Index>(), 0..4u8, any::<u8>()), 1..5)
}

fn mutate(original: &[u8], edits: &Edits) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for &(place, how, value) in edits {
        let place = place.index(bytes.len());
        match how {
            0 => bytes[place] = value,
            1 => bytes[place] ^= 1 << (value % 8),
            2 => bytes.insert(place, value),
            _ => drop(bytes.remove(place)),
        }
    }
    bytes
}

fn seeded() -> ProptestConfig {
    ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(seeded())]

    #[test]
    fn a_batch_survives_and_no_prefix_of_it_decodes(batch in batch(), cut in any::<Index>()) {
        let bytes = batch.encode();
        prop_assert_eq!(Batch::decode(&bytes), Ok(batch));
        prop_assert!(Batch::decode(&bytes[..cut.index(bytes.len())]).is_err());
    }

    #[test]
    fn changes_give_a_batch_back_byte_for_byte(batches in batches_in_turn()) {
        let ([base, batch], mut changes, mut rebuilt) = (batches.map(|it| it.encode()), Vec::new(), Vec::new());
        write_changes(&base, &batch, &mut changes)?;
        apply_changes(&base, &changes, &mut rebuilt)?;
        prop_assert_eq!(rebuilt, batch);
    }

    #[test]
    fn damaged_changes_and_batches_add_nothing_unless_they_are_read(batches in batches_in_turn(), attempts in vec(edits(), 20)) {
        let ([base, batch], mut changes) = (batches.map(|it| it.encode()), Vec::new());
        write_changes(&base, &batch, &mut changes)?;
        for edits in &attempts {
            let mut outs: [Vec<u8>; 3] = Default::default();
            let results = [
                apply_changes(&base, &mutate(&changes, edits), &mut outs[0]),
                apply_changes(&mutate(&base, edits), &changes, &mut outs[1]),
                write_changes(&base, &mutate(&batch, edits), &mut outs[2]),
            ];
            prop_assert_eq!(results.map(|it| it.is_err()), outs.map(|it| it.is_empty()));
        }
    }

    #[test]
    fn sections_of_a_later_release_are_skipped(batch in batch(), coverage in coverage()) {
        let batch = Batch { coverage: Some(coverage), ..batch };
        let mut later = wire::Writer(batch.encode().into());
        later.0.pop();
        [9, 70, 500].into_iter().for_each(|tag| later.section(tag, |out| out.text("news")));
        later.end_sections();
        prop_assert_eq!(Batch::decode(&later.0), Ok(batch));
    }

    #[test]
    fn a_batch_without_its_sections_keeps_its_rows_and_gets_them_back(mut batch in batch()) {
        let (whole, mut body) = (batch.encode(), batch.encode());
        let sections = Batch::take_sections(&mut body);
        batch.spans.iter_mut().chain(&mut batch.open).for_each(|span| span.facts = Default::default());
        prop_assert!(!Batch::has_sections(&body));
        prop_assert_eq!(Batch::decode(&body), Ok(Batch { coverage: None, processes: Vec::new(), ..batch }));
        Batch::put_sections(&mut body, &sections);
        prop_assert_eq!(body, whole);
    }

    #[test]
    fn a_span_keeps_its_facts_in_a_call_record_and_in_a_checkpoint(span in span(), facts in facts()) {
        let span = Span { facts, shares: None, ..span };
        prop_assert_eq!(serde_json::from_str::<Record>(&serde_json::to_string(&Record::of(span))?)?.span, span);
        prop_assert_eq!(postcard::from_bytes::<Span>(&postcard::to_stdvec(&span)?)?, span);
    }

    #[test]
    fn a_damaged_batch_is_refused_or_is_a_valid_batch(batch in batch(), attempts in vec(edits(), 50)) {
        let bytes = batch.encode();
        for damaged in attempts.iter().map(|edits| mutate(&bytes, edits)) {
            let (decoded, checked) = (Batch::decode(&damaged), Batch::check(&damaged));
            let outline = |batch: &Batch, spans| (batch.is_greeting(), batch.watermark_ns, spans);
            let expected = decoded.as_ref().map(|it| outline(it, it.spans.len()));
            prop_assert_eq!(checked.as_ref().map(|(it, spans)| outline(it, *spans)), expected);
            let Ok(decoded) = decoded else { continue };
            prop_assert_eq!(Batch::decode(&decoded.encode()), Ok(decoded));
        }
    }

    #[test]
    fn a_shipment_survives_and_damage_is_noticed(shipment in shipment(), edits in edits()) {
        let bytes = shipment.encode();
        prop_assert_eq!(Shipment::decode(&bytes), Ok(shipment));
        let damaged = Bytes::from(mutate(&bytes, &edits));
        prop_assert!(damaged == bytes || Shipment::decode(&damaged).is_err());
    }

    #[test]
    fn damage_under_a_right_checksum_is_refused_or_valid(shipment in shipment(), attempts in vec(edits(), 50)) {
        let bytes = shipment.encode();
        for edits in &attempts {
            let mut damaged = mutate(&bytes[..bytes.len() - 4], edits);
            damaged.extend(crc32fast::hash(&damaged).to_le_bytes());
            if let Ok(decoded) = Shipment::decode(&damaged.into()) {
                prop_assert_eq!(Shipment::decode(&decoded.encode()), Ok(decoded));
            }
        }
    }

    #[test]
    fn an_ack_survives(next_number in any::<u64>(), times in (time(), time()), owner_url in option::of(".*")) {
        let ack = Ack { next_number, received_ns: times.0, replied_ns: times.1, owner_url, level: 0, cluster: 0 };
        prop_assert_eq!(Ack::decode(&ack.encode()), Ok(ack));
    }
}
