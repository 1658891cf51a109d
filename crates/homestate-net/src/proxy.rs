//! Opens TCP connections through an HTTP proxy.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    str::FromStr,
    sync::Mutex,
};

use http::{HeaderValue, Request, StatusCode, Uri, header};
use hyper_util::{client::proxy::matcher::Matcher, rt::TokioIo};
use tokio::{
    net::TcpStream,
    time::{Duration, Instant},
};

use crate::dial::{TUNNEL_TIMEOUT, connect_tcp, flatten_error, parse_host, run_step};

/// A directory locks an account after a few wrong passwords, so refused credentials are not sent again for this long.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(600);

/// When each proxy last refused its credentials. The process parses its setting for each connection.
static REFUSAL_TIMES: Mutex<BTreeMap<HttpProxy, Instant>> = Mutex::new(BTreeMap::new());

/// An HTTP proxy that supports `CONNECT`. It is parsed from `[http://][user:password@]host[:port]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HttpProxy {
    address: String,
    authorization: Option<HeaderValue>,
}

impl FromStr for HttpProxy {
    type Err = io::Error;

    /// The error omits `url`, which may hold a password.
    fn from_str(url: &str) -> io::Result<Self> {
        let proxy = Matcher::builder().all(url).build_lossy().intercept(&Uri::from_static("https://cloud"));
        let parsed = proxy.filter(|proxy| proxy.uri().scheme_str() == Some("http")).and_then(|proxy| {
            let authority = proxy.uri().authority()?;
            let address =
                if authority.as_str() == authority.host() { format!("{authority}:80") } else { authority.to_string() };
            parse_host(&address).is_ok().then(|| Self { address, authorization: proxy.basic_auth().cloned() })
        });
        let message = "the proxy must have the form http://[USER:PASSWORD@]HOST[:PORT], with any symbol in USER and PASSWORD \
                       percent-encoded, as %40 for @";
        parsed.ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, message))
    }
}

impl HttpProxy {
    /// Opens a tunnel to `address`, whose name the proxy resolves. An error that a retry would repeat has the kind
    /// [`ErrorKind::PermissionDenied`].
    pub async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let connect = async {
            let refusal_time = REFUSAL_TIMES.lock().expect("no holder panics").get(self).copied();
            if refusal_time.is_some_and(|time| time.elapsed() < REFUSAL_LIFETIME) {
                return Err(build_refusal(StatusCode::PROXY_AUTHENTICATION_REQUIRED));
            }
            let stream = connect_tcp(&self.address).await?;
            run_step("CONNECT", TUNNEL_TIMEOUT, self.open_tunnel(stream, address)).await
        };
        connect.await.map_err(|error| io::Error::new(error.kind(), format!("proxy {}: {error}", self.address)))
    }

    async fn open_tunnel(&self, stream: TcpStream, address: &str) -> io::Result<TcpStream> {
        parse_host(address)?;
        let user_agent = concat!("homestate/", env!("CARGO_PKG_VERSION"));
        let request = Request::connect(address).header(header::HOST, address).header(header::USER_AGENT, user_agent);
        let mut request = request.body(String::new()).map_err(io::Error::other)?;
        request.headers_mut().extend(self.authorization.clone().map(|value| (header::PROXY_AUTHORIZATION, value)));
        let mut builder = hyper::client::conn::http1::Builder::new();
        builder.title_case_headers(true).allow_obsolete_multiline_headers_in_responses(true);
        let convert_error = |error: hyper::Error| flatten_error(&error);
        let (mut sender, connection) = builder.handshake(TokioIo::new(stream)).await.map_err(convert_error)?;
        let upgrade = async move {
            let response = sender.send_request(request).await.map_err(convert_error)?;
            if response.status() == StatusCode::PROXY_AUTHENTICATION_REQUIRED && self.authorization.is_some() {
                REFUSAL_TIMES.lock().expect("no holder panics").insert(self.clone(), Instant::now());
            }
            if !response.status().is_success() {
                return Err(build_refusal(response.status()));
            }
            hyper::upgrade::on(response).await.map_err(convert_error)
        };
        // `upgrade` reports the connection's errors too.
        let (upgraded, _) = tokio::try_join!(upgrade, async { Ok(connection.with_upgrades().await) })?;
        // The client speaks first, so nothing follows the response.
        Ok(upgraded.downcast::<TokioIo<TcpStream>>().expect("it is the handshake's stream").io.into_inner())
    }
}

fn build_refusal(status: StatusCode) -> io::Error {
    let is_final = matches!(status.as_u16(), 400 | 401 | 403 | 405 | 407 | 501);
    let advice = if status == StatusCode::PROXY_AUTHENTICATION_REQUIRED { "; check its user and password" } else { "" };
    let kind = if is_final { ErrorKind::PermissionDenied } else { ErrorKind::Other };
    io::Error::new(kind, format!("it answered CONNECT with {status}{advice}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_with_a_symbol_are_refused_with_the_remedy() {
        let error = "http://user:a#b@proxy:80".parse::<HttpProxy>().unwrap_err();
        assert!(error.to_string().contains("percent-encoded"), "{error}");
        assert!("http://user:a%23b@proxy:80".parse::<HttpProxy>().is_ok());
    }
}
