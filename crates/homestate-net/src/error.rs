//! The errors of this crate. TLS alerts are translated to their cause.

use std::io;

use rustls::{AlertDescription, CertificateError};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(io::Error),
    #[error("the connection was closed by the remote endpoint")]
    Closed,
    #[error("the endpoints have no protocol version in common; upgrade the older one")]
    ProtocolMismatch,
    #[error(
        "this endpoint speaks version {local_version} of the {protocol:?} protocol, and the remote endpoint version \
         {remote_version}; upgrade the older one"
    )]
    VersionMismatch { protocol: crate::Protocol, local_version: u16, remote_version: u16 },
    /// In TLS 1.3 the client gets this from its first read, not from the handshake.
    #[error("the device certificate has expired and must be renewed")]
    CertificateExpired,
    #[error("the remote certificate is not accepted: {0}")]
    UntrustedCertificate(String),
    #[error("the remote endpoint rejected the local certificate (TLS alert {0:?})")]
    CertificateRejected(AlertDescription),
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error("frame is {byte_count} bytes; the limit is {limit} bytes")]
    FrameTooLarge { byte_count: usize, limit: usize },
    #[error("malformed frame: {0}")]
    MalformedFrame(String),
    #[error("invalid invite: {0}")]
    InvalidInvite(&'static str),
    #[error("invalid certificate or key: {0}")]
    InvalidCredentials(String),
    #[error("member {0:?} must be 1 to 64 bytes without control characters")]
    InvalidMember(String),
}

impl From<rustls::Error> for Error {
    fn from(error: rustls::Error) -> Self {
        use AlertDescription as Alert;
        use rustls::Error as Tls;
        match error {
            Tls::NoApplicationProtocol | Tls::AlertReceived(Alert::NoApplicationProtocol) => Self::ProtocolMismatch,
            Tls::AlertReceived(Alert::CertificateExpired)
            | Tls::InvalidCertificate(CertificateError::Expired | CertificateError::ExpiredContext { .. }) => {
                Self::CertificateExpired
            }
            Tls::AlertReceived(
                alert @ (Alert::BadCertificate | Alert::UnknownCA | Alert::DecryptError | Alert::CertificateRequired),
            ) => Self::CertificateRejected(alert),
            Tls::InvalidCertificate(CertificateError::NotValidForNameContext { expected, .. }) => {
                Self::UntrustedCertificate(format!(
                    "it belongs to another household or endpoint type (expected {})",
                    expected.to_str()
                ))
            }
            Tls::InvalidCertificate(CertificateError::UnknownIssuer | CertificateError::BadSignature) => {
                Self::UntrustedCertificate("it was issued by another cluster".to_owned())
            }
            other => Self::Tls(other),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.get_ref().and_then(|source| source.downcast_ref::<rustls::Error>()) {
            Some(tls_error) => tls_error.clone().into(),
            None if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            None => Self::Io(error),
        }
    }
}

impl From<rcgen::Error> for Error {
    fn from(error: rcgen::Error) -> Self {
        Self::InvalidCredentials(error.to_string())
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Io(error) => error,
            Error::Closed => Self::new(io::ErrorKind::UnexpectedEof, error),
            other => Self::other(other),
        }
    }
}
