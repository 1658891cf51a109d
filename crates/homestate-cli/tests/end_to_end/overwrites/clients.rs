//! Each interface of a store, behind the same reads and writes.

use std::{sync::Arc, time::Duration};

use homestate::{
    Options, PageRequest,
    action::{FileGuard, Outcome},
};
use homestate_api::{Availability, Backend, ErrorCode, LocalBackend, find_operation};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{http::HttpClient, mcp::Agent, support::*};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReadKind {
    Get,
    List,
    Conflicts,
    Search,
    Export,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteKind {
    Put,
    Delete,
    Import,
    LocalAction,
    GatedAction,
    Group,
    SuccessWrite,
    Report,
    /// A report of an action whose `writes_on_success` have the same key.
    ReportAfterSuccessWrite,
}

/// `value` is unique, and is also the request id.
#[derive(Debug)]
pub struct WriteRequest<'a> {
    pub kind: WriteKind,
    pub key: &'a str,
    pub value: &'a str,
    pub overwrite: bool,
}

impl WriteRequest<'_> {
    fn build_write(&self) -> Value {
        json!({ "key": self.key, "value": self.value })
    }

    fn build_action(&self, executor: &str) -> Value {
        let kind = if self.kind == WriteKind::LocalAction { "set_timer" } else { "plan" };
        let mut action = json!({ "request_id": self.value, "kind": kind, "executor": "none" });
        match self.kind {
            WriteKind::SuccessWrite => {
                (action["writes_on_success"], action["executor"]) = (json!([self.build_write()]), executor.into())
            }
            WriteKind::Report => {}
            WriteKind::ReportAfterSuccessWrite => {
                action["writes_on_success"] = json!([{ "key": self.key, "value": "intermediate" }])
            }
            _ => action["writes"] = json!([self.build_write()]),
        }
        action
    }

    fn build_group(&self) -> Value {
        json!({ "group_id": format!("group-{}", self.value), "actions": [self.build_action("none")] })
    }

    fn needs_report(&self) -> bool {
        matches!(self.kind, WriteKind::SuccessWrite | WriteKind::Report | WriteKind::ReportAfterSuccessWrite)
    }

    fn build_report(&self) -> Value {
        let writes = Vec::from_iter((self.kind != WriteKind::SuccessWrite).then(|| self.build_write()));
        json!({ "outcome": "succeeded", "writes": writes })
    }
}

pub trait Client: Sync {
    /// Returns the whole result, or `None` if the interface lacks this read. The prefix of `key` has no other key.
    fn read(&self, kind: ReadKind, key: &str) -> Option<String>;

    /// Returns whether the write was saved, or `None` if the interface lacks it.
    fn write(&self, request: &WriteRequest<'_>) -> Option<bool>;

    /// Reports whether a write without `overwrite` replaces a key that the client has never read.
    fn overwrites_unread_key(&self) -> bool {
        false
    }
}

fn get_prefix(key: &str) -> &str {
    &key[..=key.rfind('/').unwrap()]
}

/// A client of the HTTP API's operations. A call returns `None` for the error `conflict`.
pub trait OperationClient: Sync {
    fn call(&self, operation: &str, parameters: Value) -> Option<Value>;
    /// `None` on a cloud node.
    fn import_line(&self, line: Value, overwrite: bool) -> Option<bool>;
    fn export_lines(&self) -> Option<String>;
    fn is_device(&self) -> bool;
}

impl<T: OperationClient> Client for T {
    fn read(&self, kind: ReadKind, key: &str) -> Option<String> {
        let (operation, parameters) = match kind {
            ReadKind::Get => ("get", json!({ "key": key })),
            ReadKind::List => ("list", json!({ "prefix": get_prefix(key) })),
            _ if !self.is_device() => return None,
            ReadKind::Conflicts => ("conflicts", json!({})),
            ReadKind::Search => ("search", json!({ "query": "seat", "prefix": get_prefix(key) })),
            ReadKind::Export => return self.export_lines(),
        };
        Some(self.call(operation, parameters).unwrap().to_string())
    }

    fn write(&self, request: &WriteRequest<'_>) -> Option<bool> {
        let WriteRequest { kind, key, value, overwrite } = *request;
        let status = match kind {
            WriteKind::Put => {
                return Some(self.call("put", json!({ "key": key, "value": value, "overwrite": overwrite })).is_some());
            }
            WriteKind::Delete => {
                return Some(self.call("delete", json!({ "key": key, "overwrite": overwrite })).is_some());
            }
            WriteKind::Import => return self.import_line(request.build_write(), overwrite),
            WriteKind::Group => {
                self.call("action/submit-group", json!({ "group": request.build_group(), "overwrite": overwrite }))
            }
            _ => self.call("action/submit", json!({ "action": request.build_action("none"), "overwrite": overwrite })),
        };
        let Some(status) = status else { return Some(false) };
        assert_eq!(status["state"], "committed", "{status}");
        let report = json!({ "request_id": value, "report": request.build_report(), "overwrite": overwrite });
        Some(!request.needs_report() || self.call("action/report", report).is_some())
    }
}

impl OperationClient for HttpClient {
    fn call(&self, operation: &str, parameters: Value) -> Option<Value> {
        let (status, body) = self.fetch("POST", operation, parameters);
        assert!(status == 200 || (status == 409 && body["item"].is_object()), "{operation}: {status}: {body}");
        (status == 200).then_some(body)
    }

    fn import_line(&self, line: Value, overwrite: bool) -> Option<bool> {
        self.is_device().then(|| self.call(&format!("import?overwrite={overwrite}"), line).is_some())
    }

    fn export_lines(&self) -> Option<String> {
        Some(self.send_request("GET", "export", String::new()).into_body().read_to_string().unwrap())
    }

    fn is_device(&self) -> bool {
        !self.base_url.contains("/households/")
    }
}

/// A store that this process has open.
pub struct Library {
    pub device: homestate::Device,
    runtime: Runtime,
}

impl Library {
    pub fn open(fixture: &Fixture, store: &Device) -> Self {
        let (runtime, guard) = (Runtime::new().unwrap(), Arc::new(FileGuard::new(fixture.get_path("state/homestate"))));
        let open = async { homestate::Device::open(&store.directory, Options { guard, ..Options::default() }) };
        Self { device: runtime.block_on(open).unwrap(), runtime }
    }

    pub fn synchronize(&self) {
        self.runtime.block_on(self.device.sync_with_timeout(TIMEOUT)).unwrap();
    }
}

/// The `call` of the Python package, and each method of the embedded TypeScript device.
pub struct Binding<'a>(pub &'a Library);

impl OperationClient for Binding<'_> {
    fn call(&self, operation: &str, parameters: Value) -> Option<Value> {
        let request =
            (find_operation(Availability::Device, operation).unwrap().parse_body)(parameters.to_string().as_bytes());
        match self.0.runtime.block_on(LocalBackend::for_binding(self.0.device.clone()).execute(request.unwrap())) {
            Err(error) if error.code == ErrorCode::Conflict && error.item.is_some() => None,
            result => Some(serde_json::to_value(result.unwrap()).unwrap()),
        }
    }

    fn import_line(&self, line: Value, overwrite: bool) -> Option<bool> {
        let result =
            LocalBackend::for_binding(self.0.device.clone()).import_lines(None, overwrite, line.to_string().as_bytes());
        Some(result.inspect_err(|error| assert_eq!(error.code, ErrorCode::Conflict, "{error}")).is_ok())
    }

    fn export_lines(&self) -> Option<String> {
        None
    }

    fn is_device(&self) -> bool {
        true
    }
}

impl Client for Library {
    fn read(&self, kind: ReadKind, key: &str) -> Option<String> {
        let (store, mut lines) = (&self.device, Vec::new());
        let items = match kind {
            ReadKind::Get => vec![store.get(key).unwrap().item],
            ReadKind::List => store.list(get_prefix(key)).unwrap().items,
            ReadKind::Conflicts => store.list_conflicts("", &PageRequest::default()).unwrap().items,
            // A read of a binding counts for the handle too.
            ReadKind::Search => return Binding(self).read(kind, key),
            ReadKind::Export => store.export(&mut lines).map(|_| Vec::new()).unwrap(),
        };
        items.iter().for_each(|item| homestate::Store::write_export_lines(item, &mut lines).unwrap());
        Some(String::from_utf8(lines).unwrap())
    }

    fn write(&self, request: &WriteRequest<'_>) -> Option<bool> {
        let (device, timeout) = (&self.device, Duration::from_secs(60));
        match request.kind {
            _ if request.overwrite => return None,
            WriteKind::Put => _ = device.put(request.key, request.value).unwrap(),
            WriteKind::Delete => _ = device.delete(request.key).unwrap(),
            WriteKind::Import => _ = device.import(request.build_write().to_string().as_bytes()).unwrap(),
            WriteKind::Group => {
                let group = serde_json::from_str(&request.build_group().to_string()).unwrap();
                self.runtime.block_on(device.run_group(group, timeout)).unwrap();
            }
            _ => {
                let action = serde_json::from_str(&request.build_action("none").to_string()).unwrap();
                self.runtime.block_on(device.run_action(action, timeout)).unwrap();
            }
        }
        if request.needs_report() {
            let report = serde_json::from_str(&request.build_report().to_string()).unwrap();
            assert_eq!(device.report_outcome(request.value, report).unwrap().outcome, Some(Outcome::Succeeded));
        }
        Some(true)
    }

    fn overwrites_unread_key(&self) -> bool {
        true
    }
}

/// The commands of a store.
impl Client for Device {
    fn read(&self, kind: ReadKind, key: &str) -> Option<String> {
        let result = match kind {
            ReadKind::Get => self.run(&["get", key]),
            ReadKind::List => self.run(&["list", get_prefix(key)]),
            ReadKind::Conflicts => self.run(&["conflicts"]),
            ReadKind::Search => self.run(&["search", "seat", "--prefix", get_prefix(key)]),
            ReadKind::Export => self.run(&["export"]),
        };
        assert_eq!(result.exit_code, Some(0), "{result:?}");
        Some(result.stdout)
    }

    fn write(&self, request: &WriteRequest<'_>) -> Option<bool> {
        let result = match request.kind {
            _ if request.overwrite => return None,
            WriteKind::Put => self.run(&["put", request.key, request.value]),
            WriteKind::Delete => self.run(&["delete", request.key]),
            WriteKind::Import => self.run_with_input(&["import", "-"], request.build_write().to_string()),
            WriteKind::Group => {
                self.run_with_input(&["action", "submit-group", "-"], request.build_group().to_string())
            }
            WriteKind::Report | WriteKind::ReportAfterSuccessWrite => return None,
            _ => self.submit_action(&request.build_action("device"), &["--exec", "true", "--timeout", "60"]),
        };
        result.expect_json(0);
        Some(true)
    }

    fn overwrites_unread_key(&self) -> bool {
        true
    }
}

impl Client for Agent {
    fn read(&self, kind: ReadKind, key: &str) -> Option<String> {
        let result = match kind {
            ReadKind::Get => self.call_tool("recall", json!({ "key": key })),
            ReadKind::List => self.call_tool("recall", json!({ "prefix": get_prefix(key) })),
            ReadKind::Conflicts => self.call_tool("list_conflicts", json!({})),
            ReadKind::Search => self.call_tool("search", json!({ "query": "seat", "prefix": get_prefix(key) })),
            ReadKind::Export => return None,
        };
        assert!(result["error"].is_null(), "{result}");
        Some(result.to_string())
    }

    fn write(&self, request: &WriteRequest<'_>) -> Option<bool> {
        let WriteRequest { kind, key, value, overwrite } = *request;
        let result = match kind {
            WriteKind::Put => self.call_tool("remember", json!({ "key": key, "value": value, "overwrite": overwrite })),
            WriteKind::Delete => self.call_tool("forget", json!({ "key": key, "overwrite": overwrite })),
            WriteKind::Import | WriteKind::Report | WriteKind::ReportAfterSuccessWrite => return None,
            _ if overwrite => return None,
            WriteKind::Group => self.call_tool("submit_group", request.build_group()),
            _ => self.call_tool("submit_action", request.build_action("device")),
        };
        if let Some(error) = result["error"].as_str() {
            assert!(result["code"] == "conflict" || error.contains("is in conflict"), "{result}");
            return Some(false);
        }
        // The effect of an action whose read has changed since its commit is not run.
        Some(result["state"] != "refused" && result["outcome"] != "not_run")
    }
}
