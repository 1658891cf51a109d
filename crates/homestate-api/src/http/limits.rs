//! Adds the limits of a request's fields to its schema.

use homestate_core::{escrow::MAX_AMOUNT, limits::*};
use schemars::Schema;
use serde_json::{Value, json};

use super::MAX_BODY_BYTES;
use crate::{MAX_PAGE_ITEMS, MAX_TIMEOUT_S};

pub(super) fn describe_limits() -> String {
    format!(
        "A `maxLength` counts bytes of UTF-8. A transaction has at most {MAX_TRANSACTION_BYTES} bytes, and an \
         operation's body at most {MAX_BODY_BYTES}."
    )
}

/// Changes only the schema of a request, which is an object that rejects unknown fields.
pub(super) fn add_limits(schema: &mut Schema) {
    if schema.get("additionalProperties") != Some(&Value::Bool(false)) {
        return;
    }
    for (name, property) in schema.get_mut("properties").and_then(Value::as_object_mut).into_iter().flatten() {
        if let (Some(Value::Object(keywords)), Value::Object(property)) = (find_keywords(name, property), property) {
            property.extend(keywords);
        }
    }
}

fn find_keywords(name: &str, property: &Value) -> Option<Value> {
    let build_text = |min_length: usize, max_length: usize| json!({ "minLength": min_length, "maxLength": max_length, "pattern": r"^[^\x00-\x1f\x7f-\x9f]*$" });
    Some(match name {
        "key" => build_text(1, MAX_KEY_BYTES),
        "prefix" => build_text(0, MAX_KEY_BYTES),
        "request_id" | "kind" | "idempotency_key" | "refund_id" => build_text(1, MAX_NAME_BYTES),
        "value" => json!({ "maxLength": MAX_VALUE_BYTES }),
        "value_base64" => json!({ "maxLength": MAX_VALUE_BYTES.div_ceil(3) * 4, "contentEncoding": "base64" }),
        "reads" => json!({ "maxItems": MAX_READS_PER_ACTION }),
        "fresh_from" if property["items"]["$ref"].is_string() => json!({ "maxItems": MAX_DEVICES_PER_HOUSEHOLD }),
        "timeout_s" => json!({ "minimum": 0, "maximum": MAX_TIMEOUT_S }),
        // A page's `limit` is a `usize`, and a budget's is a `u64`.
        "limit" if property["format"] == "uint" => json!({ "minimum": 1, "maximum": MAX_PAGE_ITEMS }),
        "limit" | "amount" | "escrow" => json!({ "maximum": MAX_AMOUNT }),
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use crate::{Availability, http::build_openapi_document};

    #[test]
    fn document_has_the_limits_of_bodies_queries_and_components() {
        let document = build_openapi_document(Availability::Device);
        let get_body =
            |path: &str| &document["paths"][path]["post"]["requestBody"]["content"]["application/json"]["schema"];
        assert_eq!(get_body("/v1/put")["properties"]["key"]["maxLength"], 1024);
        assert_eq!(get_body("/v1/budget/set")["properties"]["limit"]["maximum"], 1_000_000_000_000_000u64);
        let parameters = document["paths"]["/v1/list"]["get"]["parameters"].as_array().unwrap();
        assert_eq!(
            parameters.iter().find(|parameter| parameter["name"] == "limit").unwrap()["schema"]["maximum"],
            10_000
        );
        assert_eq!(document["components"]["schemas"]["Action"]["properties"]["reads"]["maxItems"], 10_000);
    }
}
