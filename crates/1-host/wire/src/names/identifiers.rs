//! Hides the values in the name of a table, a topic or a host, as in `orders_{id}` or `user.{id}.inbox`.
//!
//! Such a name is built from parts that a programmer chose and parts that may be values, and traffic cannot tell which
//! is which. So a part stays only if a list vouches for it, or if it is a word of the dictionary where values seldom
//! stand. Any other word becomes a keyed hash, and what is no word becomes `{id}`.

use std::ops::Range;

use super::words::{VARIABLE, Words};
use crate::listed;
use crate::routes::dictionary;
use crate::routes::vocabulary::{self, Class, Follows};

const SEPARATORS: &[u8] = b"_-.:/";
const BYTES_MAX: usize = 100;
/// These are abbreviations, such as `db`, `eu` and `io`.
const SHORT_WORD_BYTES: usize = 2;
/// As in `i18n`. With more, a word of code is a value.
const NAME_DIGITS_MAX: usize = 2;

/// Products, and the abbreviations of schemas.
const TECHNICAL: &str = include_str!("technical.txt");
/// Registered domains that many firms call.
const PROVIDERS: &str = include_str!("providers.txt");
/// Nobody outside the firm has a host under these.
const PRIVATE_DOMAINS: &str = "internal local lan corp localdomain localhost test consul svc";
/// What follows these is somebody's name, as after a route's `users`.
const GROUPS: &str = "tenant org team room workspace";

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Spelling {
    /// A table or a topic. The first of several parts is often a tenant.
    Resource,
    /// A column, or a label. A tenant stands in it only as a word of its table, which the caller must look for.
    Column,
    /// What stands before a table's name. Any of its parts may be a tenant.
    Schema,
    /// It can be a value as a whole, and a program may have any number.
    Key,
    Host,
    /// It is under the domain of the agent's own Kubernetes cluster.
    ClusterHost,
    /// It is not made while a program runs, as an operation's name is not, so each part may be any word.
    Code,
}

/// What may stand at a part's place.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    /// Only what a programmer or an operator has named.
    Fixed,
    /// Values seldom do.
    Plain,
    /// Values often do.
    Doubtful,
    /// Somebody's name, unless it is a common word.
    Owned,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Shown {
    Plainly,
    Hashed,
    Variable,
}

pub(crate) fn write_identifier(text: &[u8], spelling: Spelling, words: &mut Words, out: &mut String) {
    // Anything else may be an address or a sentence.
    if !text.iter().all(|byte| byte.is_ascii_alphanumeric() || SEPARATORS.contains(byte) || *byte == b'$') {
        return out.push_str(VARIABLE);
    }
    let is_host = matches!(spelling, Spelling::Host | Spelling::ClusterHost);
    let (main, main_place) = main_part(text, spelling);
    let (start, mut offset, mut follows, mut follows_value) = (out.len(), 0, Follows::Nothing, false);
    let in_ids = parts_of_ids(text);
    for (part, is_in_id) in text.split(|byte| SEPARATORS.contains(byte)).zip(in_ids) {
        // A piece of a random id may be a word by chance.
        let is_scrap = follows_value && (part.len() <= SHORT_WORD_BYTES + 1 || part.iter().all(u8::is_ascii_hexdigit));
        let is_joined = offset > 0 && b"_-".contains(&text[offset - 1]);
        // `user.created` is an event and `user_profile` one name, but `user.page` may be a person.
        let is_handle =
            follows == Follows::Owner && !is_host && spelling != Spelling::Code && !is_joined && !is_action(part);
        let place = match follows {
            _ if main.contains(&offset) => main_place,
            Follows::Owner => Place::Owned,
            Follows::Collection if !is_host => Place::Doubtful,
            _ if spelling == Spelling::Schema => Place::Doubtful,
            _ => Place::Plain,
        };
        let mut shown = match part {
            _ if out.len() - start >= BYTES_MAX || is_in_id => Shown::Variable,
            _ if words.is_revealed(part) => Shown::Plainly,
            _ if is_handle || (is_scrap && is_joined) => Shown::Variable,
            _ if is_numbered(part, spelling) || (is_host && listed(part, PROVIDERS).is_some()) => Shown::Plainly,
            _ if is_compound(part, spelling) => Shown::Plainly,
            _ => show(part, place),
        };
        // Columns stay apart. One with more digits may be a label that a mapper has drawn.
        let is_word = part.first().is_some_and(u8::is_ascii_alphabetic) && digits(part) <= NAME_DIGITS_MAX;
        if shown == Shown::Variable && spelling == Spelling::Column && is_word && out.len() - start < BYTES_MAX {
            shown = Shown::Hashed;
        }
        // A wide table has many like columns, and they are no values.
        let is_bounded = !main.contains(&offset) && spelling != Spelling::Column || spelling == Spelling::Key;
        if shown == Shown::Hashed
            && is_bounded
            && !words.admits([&out.as_bytes()[start..], ending(text, offset + part.len())], part)
        {
            shown = Shown::Variable;
        }
        if shown != Shown::Variable || !follows_value {
            out.extend(offset.checked_sub(1).map(|before| char::from(text[before])));
            match shown {
                Shown::Plainly => out.extend(part.iter().copied().map(char::from)),
                Shown::Hashed => words.write_hash(part, out),
                Shown::Variable => out.push_str(VARIABLE),
            }
        }
        follows = match str::from_utf8(part).ok().filter(|_| shown == Shown::Plainly) {
            Some(_) if listed(part, GROUPS).is_some() => Follows::Owner,
            Some(word) if vocabulary::classify(part) != Class::Value => vocabulary::follows(word),
            _ => Follows::Other,
        };
        follows_value = shown == Shown::Variable;
        offset += part.len() + 1;
    }
}

/// For each part, whether it is in a run of short hex numbers, as in a MAC or IPv6 address. Alone it could be a word.
fn parts_of_ids(text: &[u8]) -> Vec<bool> {
    let parts = Vec::from_iter(text.split(|byte| SEPARATORS.contains(byte)));
    let is_hex = |part: &[u8]| part.len() <= 4 && part.iter().all(u8::is_ascii_hexdigit);
    let is_id = |run: &[&[u8]]| {
        let numbers = run.iter().filter(|part| !part.is_empty()).count();
        let with_digits = run.iter().filter(|part| digits(part) > 0).count();
        is_hex(run[0]) && numbers >= if with_digits > 1 { 3 } else { 5 }
    };
    let runs = parts.chunk_by(|one, next| is_hex(one) && is_hex(next));
    runs.flat_map(|run| std::iter::repeat_n(is_id(run), run.len())).collect()
}

/// Such as `OrderID` or `getS3Url` in code. Its capitals or digits would have it pass for a random token, but that has
/// no known words. Only an operation may have others beside them.
fn is_compound(part: &[u8], spelling: Spelling) -> bool {
    if !matches!(spelling, Spelling::Code | Spelling::Column) || vocabulary::classify(part) != Class::Value {
        return false;
    }
    let words = Vec::from_iter(part.split(u8::is_ascii_digit).flat_map(vocabulary::words));
    let long = words.iter().filter(|word| word.len() > SHORT_WORD_BYTES);
    let (known, others): (Vec<&[u8]>, Vec<&[u8]>) =
        long.partition(|word| show(word, Place::Doubtful) == Shown::Plainly);
    words.len() > 1
        && digits(part) <= NAME_DIGITS_MAX
        && 2 * known.concat().len() >= part.len()
        && (spelling == Spelling::Code || others.is_empty())
}

fn digits(part: &[u8]) -> usize {
    part.iter().filter(|byte| byte.is_ascii_digit()).count()
}

/// The last of the parts from here on, if it is a common word. With a name's beginning, it tells like names from others.
fn ending(text: &[u8], from: usize) -> &[u8] {
    let last = text[from..].rsplit(|byte| SEPARATORS.contains(byte)).next();
    last.filter(|last| vocabulary::classify(last) <= Class::Common).unwrap_or_default()
}

fn show(part: &[u8], place: Place) -> Shown {
    let part = part.strip_prefix(b"$").unwrap_or(part);
    let part = if part.iter().any(u8::is_ascii_lowercase) { part.to_vec() } else { part.to_ascii_lowercase() };
    match (vocabulary::classify(&part), place) {
        (Class::Value, _) => Shown::Variable,
        (Class::Action | Class::Common, _) | (_, Place::Fixed) => Shown::Plainly,
        _ if listed(&part, TECHNICAL).is_some() => Shown::Plainly,
        (_, Place::Owned) => Shown::Variable,
        _ if part.len() <= SHORT_WORD_BYTES || dictionary::is_route_word(&part) => Shown::Plainly,
        (_, Place::Plain) if dictionary::holds(&part) => Shown::Plainly,
        _ => Shown::Hashed,
    }
}

/// Where the part stands that most tells one name from another, and what may stand there.
fn main_part(text: &[u8], spelling: Spelling) -> (Range<usize>, Place) {
    let first = 0..1 + text.iter().take_while(|byte| SEPARATORS.contains(byte)).count();
    let has_more = text.get(first.end..).is_some_and(|rest| rest.iter().any(|byte| SEPARATORS.contains(byte)));
    match spelling {
        Spelling::Column => (first, Place::Plain),
        Spelling::Resource | Spelling::Key => (first, if has_more { Place::Doubtful } else { Place::Plain }),
        Spelling::Schema => (first, Place::Doubtful),
        Spelling::Host | Spelling::ClusterHost => own_label(text, spelling == Spelling::ClusterHost),
        Spelling::Code => (0..text.len(), Place::Fixed),
    }
}

/// The label that says whose host it is: a Service's name, or the registered domain.
fn own_label(host: &[u8], is_in_cluster: bool) -> (Range<usize>, Place) {
    let labels: Vec<_> = host.split(|byte| *byte == b'.').collect();
    let last = |words| labels.iter().rposition(|label| listed(label, words).is_some());
    // One that stands further left may be part of the name that was asked for.
    let within = |count, words| last(words).filter(|at| at + count >= labels.len());
    let (index, place) = match labels[..] {
        // A resolver puts any name before these, so a Service's is counted from the right.
        [.., b"svc" | b"local" | b"internal"] if let Some(at @ 2..) = within(3, "svc") => (at - 2, Place::Fixed),
        _ if is_in_cluster && let Some(at @ 2..) = last("svc") => (at - 2, Place::Fixed),
        [.., b"consul"] if let Some(at @ 1..) = within(3, "service node connect virtual query") => {
            (at - 1, Place::Fixed)
        }
        [_] => (0, Place::Plain),
        _ if within(1, PRIVATE_DOMAINS).is_some() => (labels.len() - 2, Place::Plain),
        [.., _, b"co" | b"com" | b"org" | b"ac" | b"gov", [_, _]] => (labels.len() - 3, Place::Doubtful),
        _ => (labels.len() - 2, Place::Doubtful),
    };
    let start = labels[..index].iter().map(|label| label.len() + 1).sum();
    (start..start + labels[index].len(), place)
}

fn is_action(part: &[u8]) -> bool {
    part.ends_with(b"s") || part.ends_with(b"ed") || vocabulary::classify(part) == Class::Action
}

/// Such as `t2` or `db1`, and in code `address1` or `GetOrderV2`.
fn is_numbered(part: &[u8], spelling: Spelling) -> bool {
    let [stem @ .., b'0'..=b'9'] = part else { return false };
    let is_short = (1..=SHORT_WORD_BYTES).contains(&stem.len()) && stem.iter().all(u8::is_ascii_lowercase);
    let stem = stem.strip_suffix(b"V").unwrap_or(stem);
    let is_code = matches!(spelling, Spelling::Code | Spelling::Column);
    is_short || (is_code && !stem.is_empty() && vocabulary::classify(stem) <= Class::Common)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;
    use reqpath_records::HashKey;

    use super::*;

    fn keyed() -> Words {
        let mut words = Words::default();
        words.rules.key = Some(HashKey::derive(b"test"));
        words
    }

    fn name(text: &str, spelling: Spelling, words: &mut Words) -> String {
        let mut name = String::new();
        write_identifier(text.as_bytes(), spelling, words, &mut name);
        name
    }

    /// With `#` for each hash.
    fn outline(name: &str) -> String {
        name.split(['{', '}'])
            .enumerate()
            .map(|it| {
                if it.0 % 2 == 0 {
                    it.1
                } else if it.1 == "id" {
                    "{id}"
                } else {
                    "#"
                }
            })
            .collect()
    }

    #[test]
    fn values_are_hidden_unlisted_words_are_hashed_and_the_rest_stays() {
        let resources = "pgbench_accounts=#_accounts ORDER_ITEMS orders.created.v2 __consumer_offsets user_profiles \
            orders_2027_01=orders_{id} orders_alice=orders_# orders_walrus=orders_# user.walrus.inbox=user.{id}.inbox \
            tenant_acme_orders=tenant_{id}_orders amq.gen-JzTY20BRgKO-a_HjmUJj0wLg=amq.gen-{id} alice@example.com={id} \
            jobs.0a1b2c3d-face-4abc-beef-444455556666.done=jobs.{id}.done hunter2={id} canary7={id} t1 \
            alice_orders=#_orders NGUYEN.INVOICES=#.INVOICES GarciaOrders=# django_session kafka.lag stock \
            sensors/a2:c1:da:a0:ee:e8/status=sensors/{id}/status sensors.ab-cd-de-ad-be-ef=sensors.{id} db.feed.add b2b_feed_add \
            nodes/fe80::a2:c1/status=nodes/{id}/status \
            initech_orders=#_orders walrus_orders=#_orders walrus change_tag_def waybill_items vessels_history BlackList";
        let hosts = "api.stripe.com marrowgate=# marrowgate.prod.svc.cluster.local www.bbc.co.uk=www.#.co.uk \
            rates.shop.internal mail.initech.com=mail.#.com mail.walrus.com=mail.#.com rates.walrus.internal \
            alice.example.com=#.example.com 10-0-0-7.pod.example.org={id}.pod.example.org \
            7.0.0.10.in-addr.arpa={id}.in-addr.arpa marrowgate.service.consul alice.svc.example.com=#.svc.example.com \
            alice.example.com.svc.cluster.local=#.example.com.svc.cluster.local \
            alice.example.com.shop.svc.cluster.local=#.example.com.shop.svc.cluster.local \
            alice.example.com.service.consul=#.example.com.service.consul";
        let (code, schemas) = (
            "GetOrderV2 o_orderkey Order_8812=Order_{id} getUserByID getS3Url getI18nText verifyOAuth2Token Users:quote \
            getOrder8812={id} hunter2={id} JzTYx2BRgKOa={id}",
            "public walrus=# initech=#",
        );
        let kinds = [
            (Spelling::Resource, resources),
            (Spelling::Host, hosts),
            (Spelling::Code, code),
            (Spelling::Schema, schemas),
            (
                Spelling::Column,
                "OrderID shipped_at address1 initech_id=#_id ShipmentIkeaID2=# user_zqnick=user_# ipv4=# x81b52={id}",
            ),
        ];
        let cases = kinds.into_iter().flat_map(|(spelling, cases)| cases.split(' ').map(move |case| (spelling, case)));
        let wrong = cases.filter_map(|(spelling, case)| {
            let (text, expected) = case.split_once('=').unwrap_or((case, case));
            Some(outline(&name(text, spelling, &mut keyed())))
                .filter(|found| found != expected)
                .map(|found| (case, found))
        });
        assert_eq!(Vec::from_iter(wrong), []);
    }

    fn coined(random: &mut SmallRng) -> String {
        let syllable =
            |_| [b"bdfgklmnprstvz".choose(random), b"aeiou".choose(random)].map(|it| char::from(*it.unwrap()));
        "zq".chars().chain((0..3).flat_map(syllable)).collect()
    }

    #[test]
    fn drawn_words_never_leave_and_their_names_stay_apart() {
        let shapes = [
            (Spelling::Resource, "% %_orders orders_% %.orders.created shop.%.events order_% %-dlq"),
            (Spelling::Key, "% queue:% %:jobs"),
            (Spelling::Schema, "%"),
            (Spelling::Host, "% %.com mail.%.co.uk %.example.com db.%.internal"),
        ];
        let random = &mut SmallRng::seed_from_u64(7);
        for (spelling, shape) in shapes.into_iter().flat_map(|(it, all)| all.split(' ').map(move |shape| (it, shape))) {
            for _ in 0..20 {
                let (drawn, words) = (BTreeSet::from_iter((0..12).map(|_| coined(random))), &mut keyed());
                let names =
                    BTreeSet::from_iter(drawn.iter().map(|word| name(&shape.replace('%', word), spelling, words)));
                assert_eq!(names.len(), drawn.len(), "{shape}");
                assert!(names.iter().all(|name| outline(name) == shape.replace('%', "#")), "{names:?}");
            }
        }
    }

    #[test]
    fn a_crowd_of_values_behind_one_beginning_takes_few_names() {
        let (random, words) = (&mut SmallRng::seed_from_u64(8), &mut keyed());
        let names = BTreeSet::from_iter(
            (0..5000).map(|_| name(&format!("jobs.{}", coined(random)), Spelling::Resource, words)),
        );
        assert!(names.len() == 17 && names.contains("jobs.{id}"), "{names:?}");
    }

    #[test]
    fn columns_take_no_names_from_tables() {
        let (random, words) = (&mut SmallRng::seed_from_u64(9), &mut keyed());
        let columns = (0..60).map(|_| name(&format!("order_{}", coined(random)), Spelling::Column, words));
        assert_eq!(BTreeSet::from_iter(columns).len(), 60);
        assert_eq!(outline(&name("order_zqdtl", Spelling::Resource, words)), "order_#");
    }

    #[test]
    fn a_hash_depends_on_the_key_and_a_rule_reveals_its_word() {
        let (mut words, mut others, (listener, heard)) = (keyed(), keyed(), std::sync::mpsc::channel());
        (words.rules.listener, others.rules.key) = (Some(listener), Some(HashKey::derive(b"other")));
        let hashed = name("pgbench_accounts", Spelling::Resource, &mut words);
        assert_ne!(hashed, name("pgbench_accounts", Spelling::Resource, &mut others));
        name("pgbench_tellers", Spelling::Resource, &mut words);
        let [told] = &Vec::from_iter(heard.try_iter())[..] else { panic!("one word is told once") };
        assert_eq!(hashed.replace(&told.shown_as, &told.word), "pgbench_accounts");
        words.rules.revealed.insert(b"pgbench".into());
        assert_eq!(name("PGBENCH_ACCOUNTS", Spelling::Resource, &mut words), "PGBENCH_ACCOUNTS");
    }
}
