//! Builds the admin API's router and its OpenAPI description from one table.

use std::sync::Arc;

use axum::{
    Router,
    handler::Handler,
    routing::{MethodFilter, on},
};
use hyper::Method;
use schemars::{JsonSchema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Value, json};

use super::{
    ErrorBody,
    provisioning::{DESCRIPTION, is_provisioning_route},
};
use crate::Node;

const PATH_PREFIX: &str = "/v1/admin";

/// Stands for a body that is not JSON.
#[derive(JsonSchema)]
pub(super) struct Binary;

pub(super) struct Routes {
    router: Router<Arc<Node>>,
    generator: SchemaGenerator,
    paths: Value,
}

impl Routes {
    pub fn new() -> Self {
        let settings = SchemaSettings::draft2020_12();
        let generator = settings.with(|settings| settings.definitions_path = "/components/schemas".into());
        Self { router: Router::new(), generator: generator.into_generator(), paths: json!({}) }
    }

    /// `Body` is `()` for a request without one, and the query of a GET. The handler's name is the operation id.
    pub fn add<Body: JsonSchema, Reply: JsonSchema, Arguments: 'static>(
        mut self,
        method: Method,
        path: &str,
        handler: impl Handler<Arguments, Arc<Node>>,
        summary: &str,
    ) -> Self {
        let path = format!("{PATH_PREFIX}{path}");
        let names = path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}'));
        let parameters =
            names.map(|name| json!({ "name": name, "in": "path", "required": true, "schema": { "type": "string" } }));
        let mut operation = json!({
            "operationId": std::any::type_name_of_val(&handler).rsplit("::").next(),
            "summary": summary,
            "parameters": parameters.collect::<Vec<_>>(),
            "responses": {
                "200": { "description": "The result", "content": self.describe_content::<Reply>() },
                "default": {
                    "description": "An error. After status 412 or 428, repeat the request with the response's \
                                    `ETag` in `If-Match`. After status 503 the outcome is unknown: retry on any node.",
                    "content": self.describe_content::<ErrorBody>(),
                },
            },
        });
        if Body::schema_id() != <()>::schema_id() && method == Method::GET {
            let schema = Body::json_schema(&mut self.generator);
            let fields = schema.get("properties").and_then(Value::as_object).into_iter().flatten();
            let fields = fields.map(|(name, schema)| json!({ "name": name, "in": "query", "schema": schema }));
            operation["parameters"].as_array_mut().expect("it is a list").extend(fields);
        } else if Body::schema_id() != <()>::schema_id() {
            operation["requestBody"] = json!({ "required": true, "content": self.describe_content::<Body>() });
        }
        if is_provisioning_route(&method, &path) {
            operation["security"] = json!([{ "bearer": [] }, { "provisioning": [] }]);
        }
        self.paths[&path][method.as_str().to_lowercase()] = operation;
        let filter = MethodFilter::try_from(method).expect("the table uses standard methods");
        Self { router: self.router.route(&path, on(filter, handler)), ..self }
    }

    pub fn into_router(self) -> Router<Arc<Node>> {
        self.router
    }

    pub fn into_document(mut self) -> Value {
        json!({
            "openapi": "3.1.0",
            "info": { "title": "homestate admin API", "version": env!("CARGO_PKG_VERSION") },
            "security": [{ "bearer": [] }],
            "paths": self.paths,
            "components": {
                "securitySchemes": {
                    "bearer": { "type": "http", "scheme": "bearer" },
                    "provisioning": { "type": "http", "scheme": "bearer", "description": DESCRIPTION },
                },
                "schemas": self.generator.take_definitions(true),
            },
        })
    }

    fn describe_content<T: JsonSchema>(&mut self) -> Value {
        if T::schema_id() == Binary::schema_id() {
            return json!({ "application/octet-stream": {} });
        }
        json!({ "application/json": { "schema": self.generator.subschema_for::<T>() } })
    }
}
