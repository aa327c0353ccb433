//! OpenTelemetry's semantic conventions for each protocol. Queries and exports both read them from here.

use reqpath_records::{Breakdown, Endpoint, Exchange, Kind, Protocol, Span};

use crate::{Node, SpanKind};

/// By number.
const GRPC_CODES: &str = "OK CANCELLED UNKNOWN INVALID_ARGUMENT DEADLINE_EXCEEDED NOT_FOUND ALREADY_EXISTS \
    PERMISSION_DENIED RESOURCE_EXHAUSTED FAILED_PRECONDITION ABORTED OUT_OF_RANGE UNIMPLEMENTED INTERNAL UNAVAILABLE \
    DATA_LOSS UNAUTHENTICATED";

const HTTP_METHODS: &str = "GET POST PUT DELETE HEAD PATCH OPTIONS CONNECT TRACE QUERY";
/// Without those that are more often Redis's commands.
const SQL_VERBS: &str = "SELECT INSERT UPDATE DELETE BEGIN COMMIT ROLLBACK WITH SHOW START END MERGE REPLACE CALL \
    CREATE ALTER DROP TRUNCATE GRANT REVOKE EXPLAIN ANALYZE VACUUM SAVEPOINT RELEASE PREPARE EXECUTE DEALLOCATE \
    DECLARE FETCH CLOSE LISTEN UNLISTEN NOTIFY LOCK UNLOCK USE DO LOAD DESCRIBE VALUES REFRESH SQL login";

type Text = Option<&'static str>;

/// The conventions that a protocol follows, with its system's name.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Family {
    Http,
    Rpc(&'static str),
    Messaging(&'static str),
    Dns,
    Database(&'static str),
    None,
}

/// For a record that does not state it, as those of earlier releases do not. `Other` is SQL on an unusual port.
fn likely_protocol(span: &Span) -> Option<Protocol> {
    let (name, server) = (span.method.as_str(), if span.kind == Kind::Server { span.local } else { span.peer });
    let is_among = |words: &str| words.split(' ').any(|word| word == name);
    let is_command =
        name.bytes().all(|letter| letter.is_ascii_uppercase() || letter == b'_') && !is_among("TCP TLS HTTP");
    Some(match server.port {
        _ if name.contains(" /") || (is_among(HTTP_METHODS) && (100..600).contains(&span.status)) => Protocol::Http1,
        _ if name.strip_prefix('/').is_some_and(|path| path.contains('/')) => Protocol::Grpc,
        _ if !is_command && !is_among(SQL_VERBS) => return None,
        5432 | 6432 => Protocol::Postgres,
        3306 => Protocol::Mysql,
        port if is_among(SQL_VERBS) && port != 6379 => Protocol::Other,
        _ => Protocol::Redis,
    })
}

fn first_word(name: &str) -> (&str, Option<&str>) {
    name.split_once(' ').map_or((name, None), |(first, rest)| (first, Some(rest)))
}

impl Node<'_> {
    #[inline]
    pub fn kind(&self) -> SpanKind {
        match (self.placed.span.facts.exchange, self.placed.span.kind) {
            (Some(Exchange::Send), Kind::Client) => SpanKind::Producer,
            (Some(Exchange::Process), _) => SpanKind::Consumer,
            (_, Kind::Client) => SpanKind::Client,
            (_, Kind::Server) => SpanKind::Server,
        }
    }

    pub(crate) fn server(&self) -> Endpoint {
        let span = &self.placed.span;
        if span.kind == Kind::Server { span.local } else { span.peer }
    }

    fn protocol(&self) -> Option<Protocol> {
        let span = &self.placed.span;
        let find = || span.facts.protocol.or_else(|| likely_protocol(span)).filter(|_| !span.is_blind_mark());
        *self.protocol.get_or_init(find)
    }

    pub(crate) fn family(&self) -> Family {
        let Some(protocol) = self.protocol() else { return Family::None };
        match protocol {
            Protocol::Http1 | Protocol::Http2 | Protocol::Fastcgi => Family::Http,
            Protocol::Grpc | Protocol::Thrift => Family::Rpc(protocol.word()),
            Protocol::Amqp => Family::Messaging("rabbitmq"),
            Protocol::Kafka | Protocol::Nats | Protocol::Mqtt => Family::Messaging(protocol.word()),
            Protocol::Dns => Family::Dns,
            // OpenTelemetry has no conventions for mail.
            Protocol::Smtp | Protocol::Tcp | Protocol::Tls => Family::None,
            Protocol::Other if self.placed.span.facts.protocol.is_some() => Family::None,
            Protocol::Other => Family::Database("other_sql"),
            Protocol::Tds => Family::Database("microsoft.sql_server"),
            Protocol::Redis
            | Protocol::Postgres
            | Protocol::Mysql
            | Protocol::Cassandra
            | Protocol::Mongodb
            | Protocol::Memcached => Family::Database(protocol.word()),
        }
    }

    pub(crate) fn rpc_system(&self) -> Text {
        if let Family::Rpc(system) = self.family() { Some(system) } else { None }
    }

    pub(crate) fn broker(&self) -> Text {
        if let Family::Messaging(system) = self.family() { Some(system) } else { None }
    }

    pub(crate) fn database(&self) -> Text {
        if let Family::Database(system) = self.family() { Some(system) } else { None }
    }

    /// The first word of its name.
    pub(crate) fn verb(&self) -> &'static str {
        first_word(self.placed.span.method.as_str()).0
    }

    /// The rest of its name.
    pub(crate) fn subject(&self) -> Text {
        first_word(self.placed.span.method.as_str()).1
    }

    pub(crate) fn http_method(&self) -> Text {
        let known = |verb| if matches!(verb, "unknown" | "HTTP") { "_OTHER" } else { verb };
        (self.family() == Family::Http).then(|| known(self.verb()))
    }

    /// The route, and any GraphQL operation.
    pub(crate) fn http_target(&self) -> Option<(&'static str, Text)> {
        (self.family() == Family::Http).then(|| self.subject())?.map(first_word)
    }

    pub(crate) fn route_on(&self, side: Kind) -> Text {
        (self.placed.span.kind == side).then(|| self.http_target())?.map(|(route, _)| route)
    }

    pub(crate) fn rpc_method(&self) -> Option<String> {
        match self.protocol()? {
            Protocol::Grpc => self.verb().strip_prefix('/').map(String::from),
            Protocol::Thrift => self.subject().map(|method| method.replace(':', "/")),
            _ => None,
        }
    }

    pub(crate) fn messaging_type(&self) -> Text {
        let types = [("send", "send"), ("process", "process"), ("poll", "receive"), ("commit", "settle")];
        self.broker().and_then(|_| types.into_iter().find(|it| it.0 == self.verb())).map(|it| it.1)
    }

    /// The status that the callee sent.
    pub(crate) fn code(&self) -> Option<u16> {
        Some(self.placed.span.status).filter(|&status| status != 0 && Breakdown::of(status).is_none())
    }

    pub(crate) fn has_http_code(&self) -> bool {
        self.placed.span.status >= 100 && self.family() == Family::Http
    }

    pub(crate) fn grpc_code(&self) -> Text {
        let code = self.code().or((self.placed.span.error == Some(false)).then_some(0))?;
        (self.protocol()? == Protocol::Grpc).then(|| GRPC_CODES.split(' ').nth(code.into()))?
    }

    pub(crate) fn error_type(&self) -> Option<String> {
        let span = Some(&self.placed.span).filter(|span| span.failed())?;
        Some(match (Breakdown::of(span.status), self.protocol()) {
            (Some(breakdown), _) => breakdown.word().into(),
            (None, Some(Protocol::Grpc)) => self.grpc_code().unwrap_or("_OTHER").into(),
            (None, _) => self.code().map_or("_OTHER".into(), |code| code.to_string()),
        })
    }
}
