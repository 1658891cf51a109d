//! The JSON schemas of the types that implement `Serialize` by hand.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use crate::{DeviceId, HouseholdId, Version, model::JsonText, token::ReadToken};

macro_rules! implement_schemas {
    ($($name:ident: $schema:tt),* $(,)?) => {$(
        impl JsonSchema for $name {
            fn inline_schema() -> bool {
                true
            }

            fn schema_name() -> Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                json_schema!($schema)
            }
        }
    )*};
}

implement_schemas! {
    DeviceId: { "type": "string", "pattern": "^[0-9a-f]{16}$" },
    HouseholdId: { "type": "string" },
    Version: { "type": "string" },
    ReadToken: { "type": "string" },
    JsonText: { "type": ["object", "array", "string", "number", "boolean", "null"] },
}
