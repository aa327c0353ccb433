//! Names as a live agent gives them, knowing only the past.

use reqpath_records::MILLISECOND_NS;
use reqpath_wire::{Chunk, Conversation, Findings, Side};

/// Twenty requests a second, from ten users behind a proxy.
fn names(paths: impl Iterator<Item = String>) -> Vec<&'static str> {
    let ends = ["10.0.0.1:40000", "10.0.0.2:80"].map(|end| end.parse().unwrap());
    let (mut conversation, mut findings) = (Conversation::new(Side::First, ends, true), Findings::default());
    for (index, path) in (0..).zip(paths) {
        let request = format!("GET {path} HTTP/1.1\r\nX-Real-IP: 203.0.113.{}\r\n\r\n", index % 10);
        for (side, text) in [(Side::First, &*request), (Side::Second, "HTTP/1.1 204 Done\r\n\r\n")] {
            let time_ns = index * 50 * MILLISECOND_NS;
            let chunk = Chunk { bytes: text.as_bytes(), seen: true, time_ns, ..Chunk::default() };
            conversation.feed(side, &chunk, &mut findings);
        }
    }
    findings.finished.iter().map(|call| &call.method.as_str()[4..]).collect()
}

#[test]
fn ordinary_routes_are_named_at_once() {
    let paths =
        ["/", "/healthcheck", "/api/v1beta1/line-items", "/getUserById", "/users/me", "/categories/", "/app.js"];
    assert_eq!(names(paths.into_iter().map(String::from)), paths);
}

#[test]
fn an_unusual_route_is_named_within_three_seconds() {
    let names = names((0..100).map(|_| "/warenkorb".into()));
    assert!(names[..40].iter().all(|name| *name == "/{id}") && names[60..].iter().all(|name| *name == "/warenkorb"));
}

#[test]
fn not_even_the_first_of_many_people_is_named() {
    for prefix in ["", "/users", "/shop", "/api"] {
        let person = |number: u32| {
            format!("{prefix}/{}{}ova", char::from(b'a' + (number % 26) as u8), char::from(b'a' + (number / 26) as u8))
        };
        // One of them is in every other request.
        let names = names((0..5000).map(|index| person(if index % 2 == 0 { 0 } else { index / 10 })));
        assert!(names.iter().all(|name| *name == format!("{prefix}/{{id}}")), "{prefix}");
    }
}

#[test]
fn a_route_keeps_its_name_when_unlisted_ones_appear_beside_it() {
    let others = ["/grafana", "/phpmyadmin", "/xmlrpc", "/warenkorb"];
    let names = names(["/warenkorb"; 100].into_iter().chain(others).map(String::from));
    assert_eq!(names.last(), Some(&"/warenkorb"));
}
