//! Certificates, mutual TLS, invites and framing.
//!
//! A cluster has one [`CertificateAuthority`]. It issues [`Credentials`] to nodes, and certificates
//! to devices that present an [`Invite`]. A [`Connector`] and an [`Acceptor`] turn any byte stream
//! into an authenticated TLS 1.3 stream for one [`Protocol`], and [`Framed`] carries messages on it.

mod authority;
mod credentials;
mod device_verifier;
mod dial;
mod element_budget;
pub mod enrollment;
mod error;
#[cfg(any(target_os = "linux", target_os = "android"))]
mod fast_open;
mod frame;
mod identity;
mod input_buffer;
mod invite;
mod output_queue;
mod preview;
mod protocol;
mod proxy;
mod thread_buffer;
mod tls;
mod verifier;

pub use authority::{CertificateAuthority, DEVICE_CERTIFICATE_LIFETIME_S, DeviceIssuer};
pub use credentials::{Credentials, DeviceKey, TrustRoot};
pub use device_verifier::ExpiryClock;
pub use dial::{MAX_DIAL_DURATION, connect_tcp, enable_keepalive, parse_host};
pub use error::{Error, Result};
#[cfg(any(target_os = "linux", target_os = "android"))]
pub use fast_open::connect_fast_open;
pub use frame::{Framed, decode_frame};
pub use homestate_core::{encoding, shared_bytes};
pub use identity::{DeviceIdentity, Identity, MAX_MEMBER_BYTES, validate_member};
pub use invite::{Invite, InviteSecret};
pub use preview::Previewer;
pub use protocol::{Priority, Protocol};
pub use proxy::HttpProxy;
pub use tls::{
    ACKNOWLEDGEMENT_INTERVAL, Accepted, Acceptor, ClientHello, Connected, Connector, MAX_QUEUE_TIME, StartedHandshake,
    TlsStream, build_https_client_config, build_https_config,
};
