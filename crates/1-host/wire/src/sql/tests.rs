use rand::prelude::*;
use reqpath_records::HashKey;

use super::Dialect::{Cql, Mysql, Postgres, Transact};
use super::*;
use crate::WordRules;

fn read(text: &str, is_cut: bool, dialect: Dialect) -> (&'static str, &'static str) {
    let statement = Statement::read(text.as_bytes(), is_cut, dialect, &mut Findings::default());
    (statement.method.as_str(), statement.shape.map_or("", Name::as_str))
}

#[test]
fn a_statement_is_named_with_its_table() {
    for (text, name) in [
        (r#"select "o"."id" from public."orders" o join items i on true"#, "SELECT orders"),
        ("SELECT (SELECT 1 FROM items), EXTRACT(year FROM day), a IS DISTINCT FROM b FROM orders", "SELECT orders"),
        ("SELECT count(*) FROM (SELECT id FROM orders) AS s", "SELECT orders"),
        ("(SELECT a FROM orders) UNION (SELECT a FROM items)", "SELECT orders"),
        ("WITH recent AS (SELECT * FROM orders) SELECT * FROM recent FOR UPDATE SKIP LOCKED", "SELECT orders"),
        ("WITH old AS (SELECT id FROM items) DELETE FROM ONLY orders USING old", "DELETE orders"),
        ("INSERT INTO orders(id) SELECT id FROM carts ON CONFLICT DO UPDATE SET n = 1", "INSERT orders"),
        ("BEGIN; SET a = ';DELETE'; UPDATE orders_2027_01 SET n = 1", "UPDATE orders_{id}"),
        ("CREATE TEMP TABLE IF NOT EXISTS orders (a int)", "CREATE orders"),
        ("CALL place_order(7)", "CALL place_order"),
        ("SELECT * FROM generate_series(1, 9)", "SELECT"),
        ("REVOKE SELECT ON orders FROM alice", "REVOKE"),
        ("oops FROM orders", "SQL"),
    ] {
        assert_eq!(read(text, false, Postgres).0, name, "{text}");
    }
    assert_eq!(read("UPDATE IGNORE `shop`.`orders` SET n = 1", false, Mysql).0, "UPDATE orders");
}

#[test]
fn a_query_behind_its_settings_has_its_own_name_and_shape() {
    let query = "SELECT total FROM orders WHERE id = 7 FOR UPDATE";
    for settings in ["SET STATEMENT max_statement_time=5 FOR", "set statement a='FOR', b=2 for SET STATEMENT c=1 FOR"] {
        assert_eq!(read(&format!("{settings} {query}"), false, Mysql), read(query, false, Mysql));
    }
    assert_eq!(read("SET STATEMENT max_statement_time=5 FOR", true, Mysql), ("SET", ""));
}

#[test]
fn a_schema_that_may_be_a_tenant_is_not_in_a_shape() {
    for schema in ["acme", "walrus", "initech"] {
        assert_eq!(read(&format!("SELECT a FROM {schema}.orders"), false, Postgres).1, "SELECT a FROM {id}.orders");
    }
    assert_eq!(
        read("SELECT a FROM dbo.orders JOIN public.items", false, Postgres).1,
        "SELECT a FROM dbo.orders JOIN public.items"
    );
}

#[test]
fn a_shape_is_the_same_for_any_values_and_any_number_of_them() {
    let text =
        "SELECT o1_0.id\n  FROM orders o1_0 /* why */ WHERE id IN (-1, -2, $3) AND name = 'O''Hara' AND paid = TRUE";
    assert_eq!(
        read(text, false, Postgres).1,
        "SELECT o1_0.id FROM orders o1_0 WHERE id IN (?) AND name = ? AND paid = ?"
    );
    assert_eq!(read("INSERT INTO t VALUES (1,'a'),(0x2f,_utf8'b'),(?,?)", false, Mysql).1, "INSERT INTO t VALUES (?)");
}

#[test]
fn no_literal_or_comment_is_left_wherever_a_statement_is_cut() {
    let both = [
        "'canary'",
        "'a'' canary'",
        r"'a\' FROM canary '",
        r"'a\', ' FROM canary '",
        "/* ' */ 'canary'",
        "1 -- canary\n",
        "'canary",
        "1 /* canary",
        "‘canary’",
        "a = \"canary\"",
        "4111111111111111",
    ];
    let postgres = ["$$canary$$", "$a$ $$ canary $a$", r"E'\' canary'", "/* /* */ canary */ 1", "U&'canary'"];
    let mysql = ["\"canary\"", "1 # canary\n", "1--'\ncanary'", "/*! '*/ canary' */", "/* /* */ '*/ canary'"];
    for (dialect, own) in [(Postgres, postgres), (Mysql, mysql)] {
        for value in both.iter().chain(&own) {
            for text in [format!("SELECT {value} FROM orders"), format!("UPDATE orders SET a = {value}, b = 1")] {
                for (end, _) in text.char_indices().chain([(text.len(), ' ')]) {
                    let found = format!("{:?}", read(&text[..end], end < text.len(), dialect));
                    assert!(!found.contains("can") && !found.contains("41"), "{text:?} gives {found}");
                }
            }
        }
    }
    assert_eq!(read("SET ROLE canary", false, Postgres), ("SET", ""));
}

fn word_rules(revealed: &[&str]) -> WordRules {
    let revealed = revealed.iter().map(|word| word.as_bytes().to_vec()).collect();
    WordRules { key: Some(HashKey::derive(b"test")), revealed, listener: None }
}

fn keyed() -> Findings {
    Findings::new(Names::default().with_words(word_rules(&[])), None, Default::default())
}

fn shown(statement: &Statement) -> String {
    format!("{} | {}", statement.method, statement.shape.map_or("", Name::as_str))
}

#[test]
fn a_batch_needs_no_semicolons() {
    let whole = [
        "SELECT total FROM orders WHERE id = ?",
        "SELECT CASE WHEN a = ? THEN b ELSE c END FROM orders UNION ALL SELECT a FROM items",
        "SELECT a FROM orders INNER MERGE JOIN items ON a = b ORDER BY a OFFSET ? ROWS FETCH NEXT ? ROWS ONLY",
        "INSERT INTO orders (a) SELECT a FROM items",
        "INSERT INTO orders (a) VALUES (?)",
        "UPDATE TOP (?) orders SET a = (SELECT b FROM items)",
        "DELETE TOP (?) PERCENT FROM shop..orders",
        "MERGE orders USING items ON a = b WHEN MATCHED THEN UPDATE SET a = c WHEN NOT MATCHED THEN INSERT VALUES (?)",
    ];
    for query in whole {
        let name = format!("{} orders", query.split(' ').next().unwrap());
        for before in
            ["", "SET NOCOUNT ON", "BEGIN TRAN", "SELECT @a = GETDATE()", "BEGIN TRY SET @a = (SELECT 1 FROM carts)"]
        {
            for after in ["", "ALTER LOGIN max DISABLE", "SELECT b FROM carts", "SET ROLE a", "EXEC pay a", "END TRY"] {
                let text = format!("{before}\n{}\n{after}", query.replace('?', "7"));
                assert_eq!(read(&text, false, Transact), (&*name, query), "{text}");
            }
        }
    }
    assert_eq!(read("INSERT BULK orders ([a] int)", false, Transact).0, "INSERT orders");
    assert_eq!(read("BEGIN BATCH UPDATE orders SET a = 1 IF b = 2; DELETE FROM t", false, Cql).0, "UPDATE orders");
}

#[test]
fn an_amount_of_money_is_a_literal() {
    for amount in ["$125.50", "$730", "$.5", "$-7", "$ 7", "-$7"] {
        let (_, shape) = read(&format!("UPDATE payments SET amount = {amount}"), false, Transact);
        assert!(shape.ends_with('?') && !shape.contains(|it: char| it.is_ascii_digit()), "{shape}");
    }
}

#[test]
fn what_mappers_write_stays_readable() {
    for text in [
        "select o1_0.id,o1_0.created_at,o1_0.total from orders o1_0 join order_items oi1_0 on o1_0.id=oi1_0.order_id",
        "SELECT users.id AS users_id, users.first_name, users.email, users.address1 FROM users ORDER BY updated_at DESC",
        "SELECT COUNT(*), COALESCE(SUM(T3.weight), ?), date_trunc(?, shipped_at) FROM shipments T3 GROUP BY destination",
        "INSERT INTO stock (product_id, quantity) VALUES (?) ON CONFLICT DO UPDATE SET quantity = excluded.quantity",
    ] {
        assert_eq!(
            shown(&Statement::read(text.as_bytes(), false, Postgres, &mut keyed())).split(" | ").last(),
            Some(text)
        );
    }
}

/// `%` is a tenant, whose name may be a word of the dictionary.
const WITH_TENANTS: [&str; 19] = [
    "SELECT %.orders.id, %.orders.total FROM %.orders WHERE %.orders.id = 7",
    "SELECT %.orders.id AS %_orders_id, a AS shop_%_orders_id FROM %.orders",
    "SELECT %_orders.id AS orders_%_id FROM %_orders",
    "SELECT %.dbo.orders.id FROM %.dbo.orders",
    "SELECT %.id FROM %.orders AS %",
    "SELECT %.total(id) FROM orders",
    "SELECT a FROM orders, %.items, %_carts",
    "SELECT a INTO %_copies FROM orders",
    "SELECT a FROM orders WHERE id IN (SELECT id FROM %..items)",
    "UPDATE TOP (10) %_orders SET a = 1 OUTPUT inserted.id INTO %_events",
    "INSERT BULK %_parcels (weight int)",
    "DELETE %_orders FROM %_orders JOIN items ON a = b",
    "SELECT a FROM orders JOIN items ON a = b, %_carts",
    "SELECT a FROM orders JOIN items ON a = b STRAIGHT_JOIN %_carts",
    "SELECT a FROM orders FORCE INDEX FOR ORDER BY (a), %_carts",
    "UPDATE orders SET a = 1 DISABLE TRIGGER audit ON %_carts",
    "INSERT INTO orders VALUES (1) ON CONFLICT ON CONSTRAINT %_orders_pkey DO NOTHING",
    "MERGE INTO orders USING %.items ON a = b WHEN MATCHED THEN DELETE",
    "WITH %_recent AS (SELECT a FROM %.orders) SELECT a FROM %_recent",
];

#[test]
fn a_tenant_is_hidden_wherever_it_stands_and_tenants_stay_apart() {
    for dialect in [Postgres, Mysql, Transact, Cql] {
        for form in WITH_TENANTS {
            let findings = &mut keyed();
            let found = ["ikea", "bob", "walrus", "initech"].map(|tenant| {
                let found = shown(&Statement::read(form.replace('%', tenant).as_bytes(), false, dialect, findings));
                assert!(!found.contains(tenant), "{found}");
                found
            });
            assert!(found.iter().all(|one| found.iter().filter(|other| one == *other).count() == 1), "{found:?}");
        }
    }
}

#[test]
fn no_drawn_word_leaves_from_any_place_of_a_statement() {
    let random = &mut SmallRng::seed_from_u64(1061);
    for (dialect, [open, close]) in [(Postgres, ['"'; 2]), (Mysql, ['`'; 2]), (Transact, ['[', ']']), (Cql, ['"'; 2])] {
        for _ in 0..100 {
            let text = [(); 2].map(|()| WITH_TENANTS.choose(random).unwrap().replace('%', "shop")).join(" ");
            let letters = (0..random.random_range(1..7)).map(|_| random.random_range('a'..='z'));
            let canary = String::from_iter("zq".chars().chain(letters));
            let forms = [canary.to_uppercase(), format!("{open}{canary}{close}"), format!("a_{canary}"), canary];
            let words = Vec::from_iter(text.split_inclusive([' ', '.', '(', ')', ',']));
            for place in 0..words.len() {
                let (before, after) = (words[..place].concat(), words[place + random.random_range(0..2)..].concat());
                let (form, sign) = (forms.choose(random).unwrap(), [' ', '.', ','].choose(random).unwrap());
                let text = format!("{before} {form}{sign}{after}");
                let found = shown(&Statement::read(text.as_bytes(), false, dialect, &mut keyed()));
                assert!(!found.to_lowercase().contains("zq"), "{text} gives {found}");
            }
        }
    }
}

#[test]
fn new_rules_reach_known_and_prepared_statements() {
    let (findings, mut prepared) = (&mut keyed(), Prepared::default());
    let text = b"SELECT initech_id FROM initech_orders";
    prepared.insert(b"s1", Statement::read(text, false, Postgres, findings));
    for revealed in [&["initech"][..], &[], &["initech"]] {
        findings.names.set_rules(Vec::new(), word_rules(revealed));
        for statement in [prepared.get(b"s1", findings), Statement::read(text, false, Postgres, findings)] {
            assert_eq!(shown(&statement).matches("initech").count(), 3 * revealed.len());
            assert_eq!(shown(&statement).matches("_orders").count(), 2);
        }
    }
}

#[test]
fn connections_share_the_templates_of_thousands_of_prepared_statements() {
    let (findings, mut pool) = (&mut keyed(), [(); 2].map(|()| Prepared::default()));
    let text = |number| format!("SELECT {} a{number} FROM orders", "orders.created_at, ".repeat(50));
    for prepared in &mut pool {
        prepared.insert(b"s1", Statement::read(text(0).as_bytes(), false, Postgres, findings));
        (1..5000).for_each(|number| _ = Statement::read(text(number).as_bytes(), false, Postgres, findings));
    }
    let [one, other] = pool.each_mut().map(|prepared| prepared.template(b"s1").unwrap());
    assert!(Arc::ptr_eq(&one, &other) && pool[0].heap_bytes() < 200);
}
