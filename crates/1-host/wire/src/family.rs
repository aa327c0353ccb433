//! A span does not say which protocol it was read from, but its name nearly always does.

use reqpath_records::{Kind, Span};

use crate::names::http_method;
use crate::{redis, sql};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Http {
        method: &'static str,
        route: Option<&'static str>,
    },
    /// As `package.Service/Method`.
    Grpc {
        method: &'static str,
    },
    Redis,
    Postgres,
    Mysql,
    /// On a port that is not a database's usual one.
    Sql,
    Unknown,
}

impl Family {
    pub fn of(span: &Span) -> Family {
        let name = span.method.as_str();
        let server = if span.kind == Kind::Server { span.local } else { span.peer };
        let is_sql = sql::verb(name.as_bytes()) == Some(name) || name == sql::OTHER || name == sql::LOGIN;
        let is_redis = redis::is_command(name);
        match (name.split_once(' '), server.port) {
            (Some((method, route)), _) if route.starts_with('/') => Family::Http { method, route: Some(route) },
            _ if let Some(method) = name.strip_prefix('/').filter(|path| path.contains('/')) => Family::Grpc { method },
            _ if http_method(name.as_bytes()).is_some() && (100..600).contains(&span.status) => {
                Family::Http { method: name, route: None }
            }
            (_, 5432 | 6432) if is_sql => Family::Postgres,
            (_, 3306) if is_sql || name == "PING" => Family::Mysql,
            // A few words are in both lists. Of those, only SELECT is more often SQL's.
            (_, port) if is_redis && (name != "SELECT" || port == 6379) => Family::Redis,
            _ if is_sql => Family::Sql,
            _ => Family::Unknown,
        }
    }
}
