//! Protects the TLS 1.3 records of one direction under one key (RFC 8446, sections 5.2 to 5.5).

use ring::aead::{AES_128_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, PeerMisbehaved};

pub(super) const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
/// The header, the content type and the tag.
pub(super) const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
pub(super) const MAX_CONTENT_BYTES: usize = 16 << 10;
/// The limit for a received record, which may have padding.
pub(super) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_CONTENT_BYTES + 256;
/// Every protected record claims to be application data of TLS 1.2.
const HEADER_PREFIX: [u8; 3] = [23, 3, 3];
/// AES-GCM is safe for 2^24.5 full records.
const MAX_RECORD_COUNT: u64 = 1 << 23;

/// Returns the length of the record that starts `input`, once its header is complete.
pub(super) fn parse_record_length(input: &[u8]) -> Option<usize> {
    let &[_, _, _, high, low] = input.first_chunk()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

pub(super) struct Cipher {
    key: LessSafeKey,
    initialization_vector: [u8; NONCE_LEN],
    /// Of the next record. Each use advances it, so no nonce repeats.
    sequence: u64,
}

impl Cipher {
    pub fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let build_error = || Error::General("the negotiated cipher suite is not supported".to_owned());
        let (algorithm, key, vector) = match &secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&CHACHA20_POLY1305, key, iv),
            _ => return Err(build_error()),
        };
        Ok(Self {
            key: LessSafeKey::new(UnboundKey::new(algorithm, key.as_ref()).map_err(|_| build_error())?),
            initialization_vector: vector.as_ref().try_into().map_err(|_| build_error())?,
            sequence,
        })
    }

    /// Reports whether the sender must replace the key.
    pub fn is_exhausted(&self) -> bool {
        self.sequence >= MAX_RECORD_COUNT
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.initialization_vector;
        nonce[NONCE_LEN - 8..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence = self.sequence.checked_add(1).expect("no link carries 2^64 records");
        Nonce::assume_unique_for_key(nonce)
    }

    /// Fills `record`, which is [`OVERHEAD_BYTES`] longer than `content`.
    pub fn seal_record(&mut self, content_type: ContentType, content: &[u8], record: &mut [u8]) {
        assert!(content.len() <= MAX_CONTENT_BYTES && record.len() == content.len() + OVERHEAD_BYTES);
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header[..3].copy_from_slice(&HEADER_PREFIX);
        header[3..].copy_from_slice(&(body.len() as u16).to_be_bytes());
        let (plaintext, tag) = body.split_at_mut(content.len() + 1);
        plaintext[..content.len()].copy_from_slice(content);
        plaintext[content.len()] = content_type.into();
        let nonce = self.take_nonce();
        let sealed = self.key.seal_in_place_separate_tag(nonce, Aad::from(&*header), plaintext);
        tag.copy_from_slice(sealed.expect("the cipher takes a record of any allowed length").as_ref());
    }

    /// Decrypts the record in `buffer[record_start..]` to the start of `buffer`. Returns its content's type and length.
    pub fn open_record(&mut self, buffer: &mut [u8], record_start: usize) -> Result<(ContentType, usize), Error> {
        let header: [u8; HEADER_BYTES] = *buffer[record_start..].first_chunk().expect("the record is complete");
        let nonce = self.take_nonce();
        // The header is authenticated, so an unprotected record fails here too.
        let opened = self.key.open_within(nonce, Aad::from(header), buffer, record_start + HEADER_BYTES..);
        let plaintext = opened.map_err(|_| Error::DecryptError)?;
        if plaintext.len() > MAX_CONTENT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let length = plaintext.iter().rposition(|byte| *byte != 0).ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((plaintext[length].into(), length))
    }
}

#[cfg(test)]
impl Cipher {
    /// Leaves `record_count` records until the key is exhausted.
    pub fn skip_records(&mut self, record_count: u64) {
        self.sequence = MAX_RECORD_COUNT - record_count;
    }
}
