//! The OpenAPI 3.1 document, generated from the table of operations.

use schemars::{JsonSchema, Schema, generate::SchemaSettings, transform::RecursiveTransform};
use serde_json::{Map, Value, json};

use super::{
    CHANGE_STREAM_PATH,
    limits::{add_limits, describe_limits},
};
use crate::{
    Access, Availability, Changes, EVENTS_PATH, Error, EventPage, Imported, ListEvents, MemberAccess, StreamEffects,
    list_operations,
};

/// Describes the daemon's API for [`Availability::Device`], and a cloud node's otherwise.
pub fn build_openapi_document(availability: Availability) -> Value {
    let mut generator = SchemaSettings::draft2020_12()
        .with(|settings| settings.definitions_path = "/components/schemas".into())
        .with_transform(RecursiveTransform(add_limits))
        .into_generator();
    let error = json!({ "description": "An error", "content": build_json_content(generator.subschema_for::<Error>()) });
    let mut paths = Map::new();
    let mut add_path = |name: &str, method: &str, mut operation: Value, content: Value| {
        let path = match availability {
            Availability::Device => format!("/v1/{name}"),
            _ => format!("/v1/households/{{household}}/{name}"),
        };
        let item = paths.entry(path).or_insert(json!({}));
        let suffix = if item.get("get").is_some() { "_by_post" } else { "" };
        operation["operationId"] = (name.replace(['/', '-'], "_") + suffix).into();
        operation["responses"] =
            json!({ "200": { "description": "The result", "content": content }, "default": error });
        item[method] = operation;
        if availability != Availability::Device {
            item["parameters"] =
                json!([{ "name": "household", "in": "path", "required": true, "schema": { "type": "string" } }]);
        }
    };
    for descriptor in list_operations(availability) {
        let mut request = (descriptor.build_request_schema)(&mut generator);
        add_limits(&mut request);
        let content = build_json_content((descriptor.build_response_schema)(&mut generator));
        let mut operations = Vec::new();
        if descriptor.access != Access::Write {
            operations.push(("get", build_query_operation(descriptor.summary, request.clone())));
        }
        // An empty body stands for an empty object.
        let body = json!({ "required": request.get("required").is_some(), "content": build_json_content(request) });
        operations.push(("post", json!({ "summary": descriptor.summary, "requestBody": body })));
        for (method, mut operation) in operations {
            if availability != Availability::Device && descriptor.member_access == MemberAccess::Allowed {
                operation["security"] = build_member_security(descriptor.availability);
            }
            add_path(descriptor.name, method, operation, content.clone());
        }
    }
    let event_content = json!({ "text/event-stream": { "schema": { "type": "string" } } });
    let summary = "Follow changes as `item`, `checkpoint` and `reset` events. `Last-Event-ID` resumes the stream.";
    let mut operation = build_query_operation(summary, Changes::json_schema(&mut generator));
    let mut schemes = json!({ "bearer": { "type": "http", "scheme": "bearer" } });
    if availability != Availability::Device {
        operation["security"] = build_member_security(availability);
        let description = "A JWT of the issuer in `cluster set-auth`, with the claims `household`, `member`, `role`, \
                           `exp` and optionally `scopes`. It acts as that member.";
        schemes["member"] =
            json!({ "type": "http", "scheme": "bearer", "bearerFormat": "JWT", "description": description });
    }
    add_path(CHANGE_STREAM_PATH, "get", operation, event_content.clone());
    if availability == Availability::Device {
        let summary = "Act as the effect handler: receive `effect` events, and answer each with effect/finish.";
        let operation = build_query_operation(summary, StreamEffects::json_schema(&mut generator));
        add_path("effect/stream", "get", operation, event_content);
        let lines = json!({ "application/jsonl": { "schema": { "type": "string" } } });
        add_path("export", "get", json!({ "summary": "Read every item as JSON Lines." }), lines.clone());
        let body = json!({ "content": lines });
        let overwrite = json!({
            "name": "overwrite", "in": "query", "schema": { "type": "boolean" },
            "description": "Allows a line to supersede another writer's version.",
        });
        let summary = "Save the items of JSON Lines, all or none.";
        let operation = json!({ "summary": summary, "parameters": [overwrite], "requestBody": body });
        add_path("import", "post", operation, build_json_content(generator.subschema_for::<Imported>()));
    } else {
        let body = json!({ "content": build_json_content(generator.subschema_for::<ListEvents>()) });
        let content = build_json_content(generator.subschema_for::<EventPage>());
        let operation = json!({
            "operationId": "events",
            "summary": "Read the events of every household after a cursor.",
            "requestBody": body,
            "responses": { "200": { "description": "The result", "content": content }, "default": error },
        });
        paths.insert(EVENTS_PATH.to_owned(), json!({ "post": operation }));
    }
    json!({
        "openapi": "3.1.0",
        "info": { "title": "homestate", "description": describe_limits(), "version": env!("CARGO_PKG_VERSION") },
        "security": [{ "bearer": [] }],
        "paths": paths,
        "components": {
            "securitySchemes": schemes,
            "schemas": generator.take_definitions(true),
        },
    })
}

fn build_member_security(availability: Availability) -> Value {
    if availability == Availability::SignIn {
        json!([{ "member": [] }])
    } else {
        json!([{ "bearer": [] }, { "member": [] }])
    }
}

fn build_json_content(schema: Schema) -> Value {
    json!({ "application/json": { "schema": schema } })
}

fn build_query_operation(summary: &str, mut request: Schema) -> Value {
    add_limits(&mut request);
    let required = request.get("required").and_then(Value::as_array).map_or(&[][..], Vec::as_slice);
    let properties = request.get("properties").and_then(Value::as_object).into_iter().flatten();
    let parameters = properties.map(|(name, schema)| {
        json!({ "name": name, "in": "query", "required": required.contains(&json!(name)), "schema": schema })
    });
    json!({ "summary": summary, "parameters": parameters.collect::<Vec<_>>() })
}
