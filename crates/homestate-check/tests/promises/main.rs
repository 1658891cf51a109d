//! Each check accepts a correct history and rejects one that differs from it by one violation.

mod actions;
mod budgets;
mod erasures;
mod files;
mod leaves;
mod membership;
mod model_store;
mod relations;
mod repairs;
mod restores;
mod scenario;
mod waivers;
mod writes;
