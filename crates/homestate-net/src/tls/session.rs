//! The record layer of an established connection, without I/O.
//!
//! rustls runs the handshake and derives every key. Its own record layer allocates and copies each record twice in both
//! directions, and keeps 3 KB of handshake state. So the connection continues through its `kernel` interface, and
//! records are protected in the caller's buffer.

use bytes::{Buf, BytesMut};
use rustls::{
    AlertDescription, ContentType, Error, ExtractedSecrets, HandshakeType, InvalidMessage, PeerMisbehaved,
    client::ClientConnectionData, kernel::KernelConnection, server::ServerConnectionData,
};

use super::cipher::{Cipher, MAX_RECORD_BYTES, OVERHEAD_BYTES, parse_record_length};

const MESSAGE_HEADER_BYTES: usize = 4;
/// The limit of rustls for a handshake message.
const MAX_MESSAGE_BYTES: usize = 64 << 10;
/// Bounds the work that a peer causes without sending data: empty records, warnings, key updates and ticket fragments.
pub(super) const MAX_DATALESS_RECORD_COUNT: u8 = 64;
/// A `KeyUpdate` that requests none in return.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const WARNING_LEVEL: u8 = 1;
const FATAL_LEVEL: u8 = 2;
/// What [`Session::encrypt_record`] may add to the plaintext.
pub(super) const MAX_EXPANSION_BYTES: usize = 2 * OVERHEAD_BYTES + KEY_UPDATE.len();

pub(super) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// An empty buffer has no capacity.
pub(super) struct Session {
    schedule: KeySchedule,
    pub(super) sending: Cipher,
    pub(super) receiving: Cipher,
    is_key_update_requested: bool,
    /// The records received since the last one with application data.
    dataless_record_count: u8,
    /// The start of a session ticket or a key update that continues in the next record.
    incomplete_message: Vec<u8>,
    /// Records that are not yet sent.
    pub output: BytesMut,
    pub is_peer_closed: bool,
    /// An alert has ended the sending direction, and no record may follow it.
    pub is_closed: bool,
    /// Ends both directions. The alert for it is in `output`.
    pub failure: Option<Error>,
}

impl Session {
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule, output: BytesMut) -> Result<Box<Self>, Error> {
        Ok(Box::new(Self {
            schedule,
            sending: Cipher::new(secrets.tx)?,
            receiving: Cipher::new(secrets.rx)?,
            is_key_update_requested: false,
            dataless_record_count: 0,
            incomplete_message: Vec::new(),
            output,
            is_peer_closed: false,
            is_closed: false,
            failure: None,
        }))
    }

    /// Decrypts the complete records in `buffer`, and moves their application data to its start. Returns the length
    /// of that data, and the offset of the bytes that remain to be processed.
    pub fn decrypt_records(&mut self, buffer: &mut [u8]) -> (usize, usize) {
        let (mut data_bytes, mut offset) = (0, 0);
        while !self.is_peer_closed && self.failure.is_none() {
            let Some(record_bytes) = parse_record_length(&buffer[offset..]) else { return (data_bytes, offset) };
            let result = match buffer.get_mut(data_bytes..offset + record_bytes) {
                _ if record_bytes > MAX_RECORD_BYTES => Err(Error::PeerSentOversizedRecord),
                Some(window) => self.receive_record(window, offset - data_bytes),
                None => return (data_bytes, offset),
            };
            match result {
                Ok(byte_count) => (data_bytes, offset) = (data_bytes + byte_count, offset + record_bytes),
                Err(error) => self.record_failure(error),
            }
        }
        (data_bytes, buffer.len())
    }

    /// Returns the length of the application data that it leaves at the start of `buffer`.
    fn receive_record(&mut self, buffer: &mut [u8], record_start: usize) -> Result<usize, Error> {
        let (content_type, length) = self.receiving.open_record(buffer, record_start)?;
        let has_data = content_type == ContentType::ApplicationData && length > 0;
        self.dataless_record_count = if has_data { 0 } else { self.dataless_record_count + 1 };
        if self.dataless_record_count > MAX_DATALESS_RECORD_COUNT {
            return Err(PeerMisbehaved::TooManyEmptyFragments.into());
        }
        match (content_type, &buffer[..length]) {
            (ContentType::Handshake, content @ [_, ..]) => self.receive_messages(content)?,
            _ if !self.incomplete_message.is_empty() => {
                return Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into());
            }
            (ContentType::ApplicationData, _) => return Ok(length),
            (ContentType::Alert, &[_, description]) => match description.into() {
                AlertDescription::CloseNotify => self.is_peer_closed = true,
                // A `close_notify` follows it.
                AlertDescription::UserCanceled => {}
                description => return Err(Error::AlertReceived(description)),
            },
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        Ok(0)
    }

    fn receive_messages(&mut self, content: &[u8]) -> Result<(), Error> {
        let input = [&std::mem::take(&mut self.incomplete_message), content].concat();
        let mut remaining = &input[..];
        while let Some((&[message_type, high, middle, low], rest)) =
            remaining.split_first_chunk::<MESSAGE_HEADER_BYTES>()
        {
            let body_bytes = u32::from_be_bytes([0, high, middle, low]) as usize;
            if body_bytes > MAX_MESSAGE_BYTES {
                return Err(InvalidMessage::HandshakePayloadTooLarge.into());
            }
            let Some((body, rest)) = rest.split_at_checked(body_bytes) else { break };
            remaining = rest;
            match (message_type.into(), body, &mut self.schedule) {
                (HandshakeType::NewSessionTicket, _, KeySchedule::Client(client)) => {
                    client.handle_new_session_ticket(body)?;
                }
                // It must end its record, since the next one has another key.
                (HandshakeType::KeyUpdate, &[request @ (0 | 1)], schedule) if rest.is_empty() => {
                    self.receiving = Cipher::new(match schedule {
                        KeySchedule::Client(client) => client.update_rx_secret()?,
                        KeySchedule::Server(server) => server.update_rx_secret()?,
                    })?;
                    self.is_key_update_requested |= request == 1;
                }
                (HandshakeType::KeyUpdate, &[2..=255], _) => return Err(InvalidMessage::InvalidKeyUpdate.into()),
                (got_type, ..) => {
                    let expect_types = vec![HandshakeType::KeyUpdate];
                    return Err(Error::InappropriateHandshakeMessage { expect_types, got_type });
                }
            }
        }
        self.incomplete_message = remaining.to_vec();
        Ok(())
    }

    fn record_failure(&mut self, error: Error) {
        match error {
            Error::AlertReceived(_) => self.is_closed = true,
            Error::InvalidMessage(InvalidMessage::InvalidKeyUpdate) => {
                self.queue_alert(FATAL_LEVEL, AlertDescription::IllegalParameter);
            }
            Error::DecryptError => self.queue_alert(FATAL_LEVEL, AlertDescription::BadRecordMac),
            Error::PeerSentOversizedRecord => self.queue_alert(FATAL_LEVEL, AlertDescription::RecordOverflow),
            _ => self.queue_alert(FATAL_LEVEL, AlertDescription::UnexpectedMessage),
        }
        self.failure = Some(error);
    }

    pub fn queue_close_notify(&mut self) {
        self.queue_alert(WARNING_LEVEL, AlertDescription::CloseNotify);
    }

    fn queue_alert(&mut self, level: u8, description: AlertDescription) {
        if std::mem::replace(&mut self.is_closed, true) {
            return;
        }
        let mut record = [0; OVERHEAD_BYTES + 2];
        self.sending.seal_record(ContentType::Alert, &[level, description.into()], &mut record);
        self.output.extend_from_slice(&record);
    }

    /// Writes `plaintext` as one record to `target`, after a key update if one is due. Returns the bytes written.
    pub fn encrypt_record(&mut self, plaintext: &[u8], target: &mut [u8]) -> Result<usize, Error> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let mut start = 0;
        if std::mem::take(&mut self.is_key_update_requested) || self.sending.is_exhausted() {
            let next_cipher = Cipher::new(match &mut self.schedule {
                KeySchedule::Client(client) => client.update_tx_secret()?,
                KeySchedule::Server(server) => server.update_tx_secret()?,
            })?;
            start = OVERHEAD_BYTES + KEY_UPDATE.len();
            self.sending.seal_record(ContentType::Handshake, &KEY_UPDATE, &mut target[..start]);
            self.sending = next_cipher;
        }
        let end = start + OVERHEAD_BYTES + plaintext.len();
        self.sending.seal_record(ContentType::ApplicationData, plaintext, &mut target[start..end]);
        Ok(end)
    }
}

/// Removes the first `byte_count` bytes, and frees `buffer` if none remain.
pub(super) fn consume_bytes(buffer: &mut BytesMut, byte_count: usize) {
    if byte_count == buffer.len() { *buffer = BytesMut::new() } else { buffer.advance(byte_count) }
}
