//! JSON-RPC lines on standard input and output, with a tool's arguments and result kept as text.
//!
//! The SDK's own transport parses them into `serde_json::Value`, which rounds numbers, and drops a
//! request that it cannot parse without an answer.

use std::{
    borrow::Cow,
    collections::BTreeMap,
    io::{self, BufRead, Read, Write},
    sync::Arc,
};

use homestate_api::{http::MAX_BODY_BYTES, parse_json};
use parking_lot::Mutex;
use rmcp::{
    ErrorData, RoleServer,
    handler::server::{common::FromContextPart, tool::ToolCallContext},
    model::{
        ClientJsonRpcMessage, ClientNotification, ClientRequest, GetExtensions, JsonRpcMessage, ServerJsonRpcMessage,
        ServerResult,
    },
    service::RequestContext,
    transport::Transport,
};
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{
    json,
    value::{RawValue, to_raw_value},
};
use tokio::sync::mpsc;

use super::{
    delivery::{DeliveryState, DeliveryTracker},
    queue::CallQueue,
};

const MAX_QUEUED_MESSAGES: usize = 16;

type RawObject = BTreeMap<String, Box<RawValue>>;

#[derive(Clone)]
struct ArgumentText(Arc<str>);

/// A tool call. The `tool` macro takes the input schema from the parameter whose type has this name.
pub struct Parameters<T> {
    pub input: homestate_api::Result<T>,
    pub context: RequestContext<RoleServer>,
}

impl<T: JsonSchema> JsonSchema for Parameters<T> {
    fn schema_name() -> Cow<'static, str> {
        T::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        T::json_schema(generator)
    }
}

impl<S, T: DeserializeOwned> FromContextPart<ToolCallContext<'_, S>> for Parameters<T> {
    fn from_context_part(call: &mut ToolCallContext<'_, S>) -> Result<Self, ErrorData> {
        let context = call.request_context.clone();
        let text = context.extensions.get::<ArgumentText>().map_or("{}", |text| &text.0);
        Ok(Self { input: parse_json(text.as_bytes()), context })
    }
}

pub struct StdioTransport {
    receiver: mpsc::Receiver<ClientJsonRpcMessage>,
    deliveries: Arc<Mutex<DeliveryTracker>>,
}

impl StdioTransport {
    pub fn start(queue: CallQueue) -> Self {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_MESSAGES);
        let transport = Self { receiver, deliveries: Arc::default() };
        let deliveries = transport.deliveries.clone();
        std::thread::spawn(move || {
            read_messages(&sender, &queue, &deliveries).inspect_err(|error| tracing::error!("stdio failed: {error}"))
        });
        transport
    }
}

impl Transport<RoleServer> for StdioTransport {
    type Error = io::Error;

    fn send(&mut self, message: ServerJsonRpcMessage) -> impl Future<Output = io::Result<()>> + Send + 'static {
        let deliveries = self.deliveries.clone();
        let write = tokio::task::spawn_blocking(move || {
            write_line(&encode_message(&message)?, || {
                if let JsonRpcMessage::Response(response) = &message {
                    deliveries.lock().set_state(&response.id, DeliveryState::Written);
                }
            })
        });
        async { write.await? }
    }

    async fn receive(&mut self) -> Option<ClientJsonRpcMessage> {
        self.receiver.recv().await
    }

    async fn close(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}

fn read_messages(
    sender: &mpsc::Sender<ClientJsonRpcMessage>,
    queue: &CallQueue,
    deliveries: &Mutex<DeliveryTracker>,
) -> io::Result<()> {
    let mut input = io::stdin().lock();
    let send_message = |mut message: ClientJsonRpcMessage| {
        if let JsonRpcMessage::Request(request) = &mut message
            && let ClientRequest::CallToolRequest(call) = &mut request.request
        {
            let delivery = deliveries.lock().add_call(request.id.clone());
            call.extensions.insert(Arc::new(queue.add_call(&call.params.name, delivery.sequence)));
            call.extensions.insert(delivery);
        } else if let JsonRpcMessage::Notification(notification) = &message
            && let ClientNotification::CancelledNotification(cancellation) = &notification.notification
            && let Some(id) = &cancellation.params.request_id
        {
            deliveries.lock().set_state(id, DeliveryState::Cancelled);
        }
        sender.blocking_send(message).is_ok()
    };
    loop {
        let mut line = Vec::new();
        if input.by_ref().take(MAX_BODY_BYTES as u64).read_until(b'\n', &mut line)? == 0 {
            return Ok(());
        }
        let line_bytes = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line);
        if line.len() == MAX_BODY_BYTES && !line.ends_with(b"\n") {
            input.skip_until(b'\n')?;
            reject_line(line_bytes, format!("the message exceeds the limit of {MAX_BODY_BYTES} bytes"))?;
        } else if !line_bytes.trim_ascii().is_empty() {
            match decode_message(line_bytes).map(send_message) {
                Ok(true) => {}
                Ok(false) => return Ok(()),
                Err(error) => reject_line(line_bytes, format!("invalid message: {error}"))?,
            }
        }
    }
}

fn decode_message(line: &[u8]) -> serde_json::Result<ClientJsonRpcMessage> {
    let mut fields: RawObject = serde_json::from_slice(line)?;
    let mut arguments = None;
    if let Some(text) = fields.get_mut("params").filter(|text| text.get().starts_with('{')) {
        let mut parameters: RawObject = serde_json::from_str(text.get())?;
        arguments = parameters.remove("arguments").filter(|text| text.get() != "null");
        *text = to_raw_value(&parameters)?;
    }
    let mut message = serde_json::from_str(&serde_json::to_string(&fields)?)?;
    if let (JsonRpcMessage::Request(request), Some(text)) = (&mut message, arguments) {
        let request: &mut rmcp::model::JsonRpcRequest<rmcp::model::ClientRequest> = request;
        request.request.extensions_mut().insert(ArgumentText(text.get().into()));
    }
    Ok(message)
}

/// Answers with the request's id, or with a null id if the line is no JSON object. A notification gets no answer.
fn reject_line(line: &[u8], cause: String) -> io::Result<()> {
    #[derive(Deserialize)]
    struct Envelope {
        id: Option<Box<RawValue>>,
    }
    let (id, error) = match serde_json::from_slice(line) {
        // `Envelope` would take an array's first element for the id.
        _ if line.trim_ascii_start().starts_with(b"[") => {
            (None, ErrorData::invalid_request("JSON-RPC batches are not supported; send one message per line", None))
        }
        Ok(Envelope { id: None }) => return Ok(()),
        Ok(Envelope { id }) => (id, ErrorData::invalid_request(cause, None)),
        Err(_) => (None, ErrorData::parse_error(cause, None)),
    };
    let fields =
        [("jsonrpc", to_raw_value("2.0")?), ("id", to_raw_value(&id)?), ("error", to_raw_value(&json!(error))?)];
    write_line(&BTreeMap::from(fields), || {})
}

/// The text of a tool's result is a JSON object, which is repeated as its `structuredContent`.
fn encode_message(message: &ServerJsonRpcMessage) -> serde_json::Result<RawObject> {
    let mut fields: RawObject = serde_json::from_str(&serde_json::to_string(message)?)?;
    if let JsonRpcMessage::Response(response) = message
        && let ServerResult::CallToolResult(result) = &response.result
        && let Some(content) = result.content.first().and_then(|content| content.as_text())
    {
        let mut result: RawObject = serde_json::from_str(fields["result"].get())?;
        result.extend(serde_json::from_str(&content.text).map(|document| ("structuredContent".to_owned(), document)));
        fields.insert("result".to_owned(), to_raw_value(&result)?);
    }
    Ok(fields)
}

/// `mark_written` runs before the line's end is written, and so before any call that the client makes in reply.
fn write_line(message: &impl Serialize, mark_written: impl FnOnce()) -> io::Result<()> {
    let (line, mut output) = (serde_json::to_vec(message)?, io::stdout().lock());
    let (start, last_byte) = line.split_at(line.len() - 1);
    output.write_all(start)?;
    output.flush()?;
    mark_written();
    output.write_all(&[last_byte, b"\n"].concat())
}
