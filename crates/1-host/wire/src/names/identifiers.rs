//! Hides the values in the name of a table, a topic or a host, as in `orders_{id}` or `user.{id}.inbox`.
//!
//! Such a name is built from a part that a programmer chose, which may be in no dictionary, and parts that may be
//! values. So one part may be any word, and the others must be words that could be a route's.

use std::sync::LazyLock;

use crate::listed;
use crate::routes::dictionary;
use crate::routes::vocabulary::{self, Class, Follows};

const VARIABLE: &str = "{id}";
const SEPARATORS: &[u8] = b"_-.:/";
const BYTES_MAX: usize = 100;
/// These are abbreviations, such as `db`, `eu` and `io`.
const SHORT_WORD_BYTES: usize = 2;

const INFRASTRUCTURE: &str = "com net org edu gov arpa addr lan corp svc consul localhost localdomain internal dev prod \
    amazonaws googleapis azure rds elb sqs sns dynamodb postgres postgresql mysql mariadb redis memcached mongo \
    mongodb kafka rabbitmq amq nats celery sidekiq resque asynq pidbox dlq dlx cmd tcp udp grpc txn tbl tmp";
/// What follows these is somebody's name, as after a route's `users`.
const GROUPS: &str = "tenant org team room workspace";

/// Given and family names that are no words, in order.
static PEOPLE: LazyLock<Vec<&[u8]>> =
    LazyLock::new(|| include_str!("people.txt").split_whitespace().map(str::as_bytes).collect());

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Spelling {
    /// Its first part may be any word but a person's name.
    Resource,
    /// No part may be, since a key can be a value as a whole.
    Key,
    /// Its registered domain may be, or its Service's name.
    Host,
    /// It is under the domain of the agent's own Kubernetes cluster, so its Service's name may be.
    ClusterHost,
    /// It is not made while a program runs, as a column's name is not, so each part may be.
    Code,
}

pub(crate) fn write_identifier(text: &[u8], spelling: Spelling, out: &mut String) {
    // Anything else may be an address or a sentence.
    if !text.iter().all(|byte| byte.is_ascii_alphanumeric() || SEPARATORS.contains(byte) || *byte == b'$') {
        return out.push_str(VARIABLE);
    }
    let free = match spelling {
        Spelling::Resource => 0..1 + text.iter().take_while(|byte| SEPARATORS.contains(byte)).count(),
        Spelling::Key => 0..0,
        Spelling::Host | Spelling::ClusterHost => own_label(text, spelling == Spelling::ClusterHost),
        Spelling::Code => 0..text.len(),
    };
    let (start, mut offset, mut follows_owner, mut follows_value) = (out.len(), 0, false, false);
    for part in text.split(|byte| SEPARATORS.contains(byte)) {
        // A piece of a random id may be a word by chance.
        let is_scrap = follows_value && (part.len() <= SHORT_WORD_BYTES + 1 || part.iter().all(u8::is_ascii_hexdigit));
        let is_joined = offset > 0 && b"_-".contains(&text[offset - 1]);
        // `user.created` is an event and `user_profile` one name, but `user.page` may be a person.
        let is_handle = follows_owner
            && !matches!(spelling, Spelling::Host | Spelling::ClusterHost)
            && !is_joined
            && !is_action(part);
        let is_value = is_handle || (is_scrap && is_joined) || (spelling == Spelling::Resource && names_person(part));
        let is_kept =
            !is_value && (is_word(part, free.contains(&offset), follows_owner) || is_numbered(part, spelling));
        let word = str::from_utf8(part).ok().filter(|_| is_kept && out.len() - start < BYTES_MAX);
        if word.is_some() || !follows_value {
            out.extend(offset.checked_sub(1).map(|before| char::from(text[before])));
            out.push_str(word.unwrap_or(VARIABLE));
        }
        let is_owner = |word: &str| vocabulary::follows(word) == Follows::Owner || listed(part, GROUPS).is_some();
        (follows_owner, follows_value) = (word.is_some_and(is_owner), word.is_none());
        offset += part.len() + 1;
    }
}

/// Where the label stands that says whose host it is.
fn own_label(host: &[u8], is_in_cluster: bool) -> std::ops::Range<usize> {
    let labels: Vec<_> = host.split(|byte| *byte == b'.').collect();
    let last = |words| labels.iter().rposition(|label| listed(label, words).is_some());
    // One that stands further left may be part of the name that was asked for.
    let within = |count, words| last(words).filter(|at| at + count >= labels.len());
    let index = match labels[..] {
        // A resolver puts any name before these, so a Service's is counted from the right.
        [.., b"svc" | b"local" | b"internal"] if let Some(at @ 2..) = within(3, "svc") => at - 2,
        _ if is_in_cluster && let Some(at @ 2..) = last("svc") => at - 2,
        [.., b"consul"] if let Some(at @ 1..) = within(3, "service node connect virtual query") => at - 1,
        [.., _, b"co" | b"com" | b"org" | b"ac" | b"gov", [_, _]] => labels.len() - 3,
        _ => labels.len().saturating_sub(2),
    };
    let start = labels[..index].iter().map(|label| label.len() + 1).sum();
    start..start + labels[index].len()
}

fn names_person(part: &[u8]) -> bool {
    vocabulary::words(part).any(|word| PEOPLE.binary_search(&&word.to_ascii_lowercase()[..]).is_ok())
}

fn is_action(part: &[u8]) -> bool {
    part.ends_with(b"s") || part.ends_with(b"ed") || vocabulary::classify(part) == Class::Action
}

fn is_word(part: &[u8], is_free: bool, follows_owner: bool) -> bool {
    let part = part.strip_prefix(b"$").unwrap_or(part);
    let part = if part.iter().any(u8::is_ascii_lowercase) { part.to_vec() } else { part.to_ascii_lowercase() };
    match vocabulary::classify(&part) {
        Class::Action | Class::Common => true,
        Class::Unknown if is_free || listed(&part, INFRASTRUCTURE).is_some() => true,
        Class::Unknown => !follows_owner && (part.len() <= SHORT_WORD_BYTES || dictionary::holds(&part)),
        Class::Value => false,
    }
}

/// Such as `t2` or `db1`, and in code `address1` or `GetOrderV2`.
fn is_numbered(part: &[u8], spelling: Spelling) -> bool {
    let [stem @ .., b'0'..=b'9'] = part else { return false };
    let is_short = (1..=SHORT_WORD_BYTES).contains(&stem.len()) && stem.iter().all(u8::is_ascii_lowercase);
    let stem = stem.strip_suffix(b"V").unwrap_or(stem);
    is_short || (spelling == Spelling::Code && !stem.is_empty() && vocabulary::classify(stem) <= Class::Common)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_hidden_and_what_a_programmer_chose_stays() {
        let resources = "pgbench_accounts ORDER_ITEMS orders.created.v2 __consumer_offsets user_profiles \
            orders_2027_01=orders_{id} orders_alice=orders_{id} user.walrus.inbox=user.{id}.inbox \
            tenant_acme_orders=tenant_{id}_orders amq.gen-JzTY20BRgKO-a_HjmUJj0wLg=amq.{id} alice@example.com={id} \
            jobs.0a1b2c3d-face-4abc-beef-444455556666.done=jobs.{id}.done hunter2={id} canary7={id} t1 \
            alice_orders={id}_orders NGUYEN.INVOICES={id}.INVOICES GarciaOrders={id} django_session kafka.lag stock \
            doctor BlackList";
        let hosts = "api.stripe.com marrowgate marrowgate.prod.svc.cluster.local www.bbc.co.uk rates.shop.internal \
            alice.example.com={id}.example.com 10-0-0-7.pod.example.org={id}.pod.example.org \
            7.0.0.10.in-addr.arpa={id}.in-addr.arpa marrowgate.service.consul alice.svc.example.com={id}.svc.example.com \
            alice.example.com.svc.cluster.local={id}.example.com.svc.cluster.local \
            alice.example.com.shop.svc.cluster.local={id}.example.com.shop.svc.cluster.local \
            alice.example.com.service.consul={id}.example.com.service.consul";
        assert!(PEOPLE.is_sorted());
        let code = "GetOrderV2 o_orderkey Order_8812=Order_{id}";
        for (spelling, cases) in [(Spelling::Resource, resources), (Spelling::Host, hosts), (Spelling::Code, code)] {
            for (text, expected) in cases.split(' ').map(|case| case.split_once('=').unwrap_or((case, case))) {
                let mut name = String::new();
                write_identifier(text.as_bytes(), spelling, &mut name);
                assert_eq!(name, expected);
            }
        }
    }
}
