//! The client through which commands reach a running daemon.

use std::{io::Read, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use eventsource_stream::Eventsource;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use homestate::{Clock, SystemClock};
use homestate_api::{Error, ErrorCode, Imported, Operation, PendingEffect, Result, StreamEffects};
use http_body_util::BodyExt;
use hyper::{Method, Request, Response, body::Incoming, header, http::request::Builder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};

use super::{
    Endpoint,
    http::{COMMAND_USER_AGENT, SESSION_HEADER, UPTIME_HEADER},
};
use crate::{exec::HANDLER_VARIABLE, input::CHUNK_BYTES};

/// A request may take any time, but a running daemon answers a probe at once. A stopped one still accepts connections.
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct DaemonClient {
    client: Client<HttpConnector, Body>,
    base_url: String,
    /// Is reachable while other clients occupy every connection of `http_address`.
    handler_url: String,
    authorization: String,
    pid: u32,
    /// Without it the requests are those of a command.
    pub session: Option<String>,
}

impl DaemonClient {
    pub fn new(endpoint: &Endpoint) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let handler_address = endpoint.handler_address.unwrap_or(endpoint.http_address);
        let address = std::env::var_os(HANDLER_VARIABLE).map_or(endpoint.http_address, |_| handler_address);
        Self {
            client: Client::builder(TokioExecutor::new()).build(connector),
            base_url: format!("http://{address}/v1"),
            handler_url: format!("http://{handler_address}/v1"),
            authorization: format!("Bearer {}", endpoint.token),
            pid: endpoint.pid,
            session: None,
        }
    }

    /// Returns a client for the requests that end an effect or its stream.
    pub fn build_handler_client(&self) -> Self {
        Self { base_url: self.handler_url.clone(), ..self.clone() }
    }

    pub async fn call<O: Operation>(&self, operation: O) -> Result<O::Response> {
        self.post_json(O::NAME, operation).await
    }

    pub(super) async fn post_json<T: DeserializeOwned>(&self, path: &str, parameters: impl Serialize) -> Result<T> {
        let body = serde_json::to_vec(&parameters).map_err(Error::invalid_input)?;
        self.read_json(self.send_request(Method::POST, path, body.into()).await?).await
    }

    /// `lines` is a local file, so reading it does not block for long.
    pub async fn import_lines(&self, scope: Option<&str>, mut lines: impl Read + Send + 'static) -> Result<Imported> {
        let chunks = std::iter::from_fn(move || {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            let result = lines.by_ref().take(CHUNK_BYTES as u64).read_to_end(&mut chunk);
            result.map(|byte_count| (byte_count > 0).then_some(chunk)).transpose()
        });
        self.read_json(
            self.send_request(Method::POST, &add_scope("import", scope)?, Body::from_stream(stream::iter(chunks)))
                .await?,
        )
        .await
    }

    /// Returns the names of the scopes that the export omits, its reads and its lines.
    pub async fn export_lines(
        &self,
        scope: Option<&str>,
    ) -> Result<(Vec<String>, Vec<homestate_core::token::ReadToken>, impl Stream<Item = Result<Bytes>> + Unpin + use<>)>
    {
        let response = self.fetch_response(Method::GET, &add_scope("export", scope)?, Body::empty()).await?;
        let header = response.headers().get(super::transfer::OMITTED_SCOPES_HEADER).map(|value| value.as_bytes());
        let parameters: Vec<(String, String)> =
            serde_urlencoded::from_bytes(header.unwrap_or_default()).map_err(build_transport_error)?;
        let header =
            response.headers().get(super::transfer::COMMAND_READS_HEADER).and_then(|value| value.to_str().ok());
        let tokens = header.unwrap_or_default().split_whitespace().map(str::parse).collect::<Result<_, _>>()?;
        Ok((parameters.into_iter().map(|(_, name)| name).collect(), tokens, self.read_chunks(response.into_body())))
    }

    /// Registers the caller as an effect handler before it returns. The deadlines are by the clock of this process.
    pub async fn stream_effects(
        &self,
        request: &StreamEffects,
    ) -> Result<impl Stream<Item = Result<PendingEffect>> + Unpin + use<>> {
        let query = serde_urlencoded::to_string(request).map_err(Error::invalid_input)?;
        let sent_ms = SystemClock.get_boot_time().uptime_ms as i64;
        let response = self.fetch_response(Method::GET, &format!("effect/stream?{query}"), Body::empty()).await?;
        let round_trip = sent_ms..=SystemClock.get_boot_time().uptime_ms as i64;
        let daemon_ms =
            response.headers().get(UPTIME_HEADER).and_then(|value| value.to_str().ok()?.parse::<i64>().ok());
        // A container may have its own uptime. This bound of the offset makes no deadline later.
        let offset_ms =
            daemon_ms.filter(|time_ms| !round_trip.contains(time_ms)).map_or(0, |time_ms| sent_ms - time_ms);
        Ok(response.into_body().into_data_stream().eventsource().map(move |event| {
            let mut effect: PendingEffect =
                serde_json::from_str(&event.map_err(build_transport_error)?.data).map_err(build_transport_error)?;
            effect.deadline_uptime_ms =
                effect.deadline_uptime_ms.map(|time_ms| time_ms.saturating_add_signed(offset_ms));
            Ok(effect)
        }))
    }

    async fn send_request(&self, method: Method, path: &str, body: Body) -> Result<Incoming> {
        self.fetch_response(method, path, body).await.map(Response::into_body)
    }

    async fn fetch_response(&self, method: Method, path: &str, body: Body) -> Result<Response<Incoming>> {
        let request = self
            .session
            .iter()
            .fold(Request::builder(), |request, name| request.header(SESSION_HEADER, name))
            .method(method)
            .uri(format!("{}/{path}", self.base_url))
            .header(header::AUTHORIZATION, &self.authorization)
            .header(header::USER_AGENT, COMMAND_USER_AGENT)
            .body(body)
            .map_err(Error::invalid_input)?;
        // A request that a stopped daemon has received would run when it resumes.
        self.probe_daemon(Request::head(&self.base_url), "the request was not sent").await?;
        let response = tokio::select! {
            response = self.client.request(request) => response.map_err(build_transport_error)?,
            error = self.wait_for_failed_probe() => return Err(error),
        };
        if !response.status().is_success() {
            return Err(self.read_json(response.into_body()).await?);
        }
        Ok(response)
    }

    /// Any response counts. A failed connection is left for the request itself to report.
    async fn probe_daemon(&self, request: Builder, consequence: &str) -> Result<()> {
        let request = request.body(Body::empty()).map_err(Error::invalid_input)?;
        timeout(PROBE_TIMEOUT, self.client.request(request)).await.map(drop).map_err(|_| {
            let message = format!("the daemon (pid {}) did not respond within {PROBE_TIMEOUT:?}", self.pid);
            Error::new(ErrorCode::Unavailable, format!("{message}; {consequence}"))
        })
    }

    pub async fn wait_for_failed_probe(&self) -> Error {
        loop {
            sleep(PROBE_INTERVAL).await;
            // An idle connection of each waiting client would use the descriptors that are reserved for handlers.
            let request = Request::head(&self.handler_url).header(header::CONNECTION, "close");
            if let Err(error) = self.probe_daemon(request, "the request may still take effect").await {
                return error;
            }
        }
    }

    /// The stream fails if the daemon stops responding between two chunks.
    fn read_chunks(&self, body: Incoming) -> impl Stream<Item = Result<Bytes>> + Unpin + use<> {
        let chunks = stream::try_unfold((self.clone(), body.into_data_stream()), |(client, mut chunks)| async move {
            let chunk = tokio::select! {
                biased;
                chunk = chunks.try_next() => chunk.map_err(build_transport_error)?,
                error = client.wait_for_failed_probe() => return Err(error),
            };
            Ok(chunk.map(|chunk| (chunk, (client, chunks))))
        });
        chunks.boxed()
    }

    async fn read_json<T: DeserializeOwned>(&self, body: Incoming) -> Result<T> {
        let bytes = self.read_chunks(body).try_collect::<Vec<Bytes>>().await?.concat();
        serde_json::from_slice(&bytes).map_err(build_transport_error)
    }
}

fn build_transport_error(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::new(ErrorCode::Unavailable, format!("the request to the daemon failed: {:#}", anyhow::Error::new(error)))
}

fn add_scope(path: &str, scope: Option<&str>) -> Result<String> {
    let Some(scope) = scope else { return Ok(path.to_owned()) };
    Ok(format!("{path}?{}", serde_urlencoded::to_string([("scope", scope)]).map_err(Error::invalid_input)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_effects_deadline_is_converted_from_the_clock_of_the_daemon() {
        let get_uptime_ms = || SystemClock.get_boot_time().uptime_ms;
        for daemon_ms in [0, get_uptime_ms() + 86_400_000] {
            let action = r#"{"request_id": "mail", "device": "0000000000000001", "kind": "send"}"#;
            let event =
                format!(r#"{{"effect_id": "1", "action": {action}, "deadline_uptime_ms": {}}}"#, daemon_ms + 500);
            let response = ([(UPTIME_HEADER, daemon_ms)], format!("data: {event}\n\n"));
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (http_address, token) = (listener.local_addr().unwrap(), String::new());
            let router = axum::Router::new().fallback(move || std::future::ready(response));
            tokio::spawn(async { axum::serve(listener, router).await });
            let endpoint = Endpoint { pid: 0, http_address, handler_address: None, listen_address: None, token };
            let (client, started_ms) = (DaemonClient::new(&endpoint), get_uptime_ms());
            let effect = client.stream_effects(&StreamEffects::default()).await.unwrap().next().await.unwrap().unwrap();
            assert!((started_ms + 500..=get_uptime_ms() + 500).contains(&effect.deadline_uptime_ms.unwrap()));
        }
    }
}
