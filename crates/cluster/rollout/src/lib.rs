//! Rolls rules out to agents, and lists how far that has come.
//!
//! An agent checks in with one node every few seconds, apart from its shipments. The answer has the rules for its host
//! if they have changed. The catalog keeps the rules, and each node keeps its check-ins in memory.

mod check_in;
mod inventory;
mod listing;
mod rule_sets;

pub use check_in::{Answer, CHECK_IN_INTERVAL, CHECK_IN_PATH, CheckIn, UNNAMED_ROUTES_MAX};
pub use inventory::{Agent, Inventory, RulesState};
pub use listing::{Agents, Count, UnnamedRoute};
pub use rule_sets::{Labels, RULES_BYTES_MAX, RULES_ORDER_PATH, RuleSet, RuleSetId, RuleSets, RulesOrder};
