//! AES-SIV (RFC 5297), which is deterministic, and authenticates a list of associated data.

use aes_siv::{KeyInit, siv::Aes128Siv};
use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};

use sha2::{Digest, Sha256};

use super::{ScopeId, ScopeKey};
use crate::restore::RestoreId;

pub(super) const TAG_BYTES: usize = 16;
/// A name's ciphertext shows its length only in multiples of this.
const NAME_BLOCK_BYTES: usize = 16;

impl ScopeId {
    /// Returns the id of a private scope whose creation with this id first reaches the log after `restore_id`. The lost log may
    /// have given this id a key, which devices still have.
    pub fn derive_for_restore(self, restore_id: RestoreId) -> Self {
        if restore_id == RestoreId::default() {
            return self;
        }
        let hash = Sha256::digest(format!("{self}/{}/{}", restore_id.generation.0, restore_id.rollback_count));
        Self::new(u64::from_le_bytes(std::array::from_fn(|index| hash[index])), self.is_private())
    }
}

impl ScopeKey {
    /// Returns the key of the new scope `id`. `seed` is secret and random.
    pub fn derive(seed: &[u8; 32], id: ScopeId) -> Self {
        Self(Sha256::new().chain_update(seed).chain_update(id.to_string()).finalize().into())
    }

    /// The first of `associated_data` names the purpose, so that no ciphertext is valid for another.
    pub(super) fn encrypt(&self, associated_data: &[&[u8]], plaintext: &[u8]) -> Vec<u8> {
        Aes128Siv::new(&self.0.into()).encrypt(associated_data, plaintext).expect("SIV takes up to 126 headers")
    }

    /// Returns `None` if the authentication fails.
    pub(super) fn decrypt(&self, associated_data: &[&[u8]], ciphertext: &[u8]) -> Option<Vec<u8>> {
        Aes128Siv::new(&self.0.into()).decrypt(associated_data, ciphertext).ok()
    }

    /// Pads `name`, which has no NUL, and returns its ciphertext as base64url.
    pub(super) fn encrypt_name(&self, associated_data: &[&[u8]], name: &str) -> String {
        let mut padded = name.as_bytes().to_vec();
        padded.resize(name.len().max(1).next_multiple_of(NAME_BLOCK_BYTES), 0);
        URL_SAFE_NO_PAD.encode(self.encrypt(associated_data, &padded))
    }

    pub(super) fn decrypt_name(&self, associated_data: &[&[u8]], text: &str) -> Option<String> {
        let mut name = String::from_utf8(self.decrypt(associated_data, &URL_SAFE_NO_PAD.decode(text).ok()?)?).ok()?;
        name.truncate(name.trim_end_matches('\0').len());
        Some(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_hex(text: &str) -> Vec<u8> {
        let digits = text.replace(' ', "");
        (0..digits.len()).step_by(2).map(|index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap()).collect()
    }

    fn check_vector(key: &str, associated_data: &[&str], plaintext: &str, expected: &str) {
        let key = ScopeKey(decode_hex(key).try_into().unwrap());
        let associated_data = Vec::from_iter(associated_data.iter().map(|text| decode_hex(text)));
        let associated_data = Vec::from_iter(associated_data.iter().map(Vec::as_slice));
        let (plaintext, mut ciphertext) = (decode_hex(plaintext), decode_hex(expected));
        assert_eq!(key.encrypt(&associated_data, &plaintext), ciphertext);
        assert_eq!(key.decrypt(&associated_data, &ciphertext), Some(plaintext));
        assert_eq!(key.decrypt(&associated_data[1..], &ciphertext), None);
        ciphertext[TAG_BYTES] ^= 1;
        assert_eq!(key.decrypt(&associated_data, &ciphertext), None);
    }

    #[test]
    fn deterministic_vector_of_rfc_5297_a_1() {
        check_vector(
            "fffefdfc fbfaf9f8 f7f6f5f4 f3f2f1f0 f0f1f2f3 f4f5f6f7 f8f9fafb fcfdfeff",
            &["10111213 14151617 18191a1b 1c1d1e1f 20212223 24252627"],
            "11223344 55667788 99aabbcc ddee",
            "85632d07 c6e8f37f 950acd32 0a2ecc93 40c02b96 90c4dc04 daef7f6a fe5c",
        );
    }

    #[test]
    fn nonce_based_vector_of_rfc_5297_a_2() {
        check_vector(
            "7f7e7d7c 7b7a7978 77767574 73727170 40414243 44454647 48494a4b 4c4d4e4f",
            &[
                "00112233 44556677 8899aabb ccddeeff deaddada deaddada ffeeddcc bbaa9988 77665544 33221100",
                "10203040 50607080 90a0",
                "09f91102 9d74e35b d84156c5 635688c0",
            ],
            "74686973 20697320 736f6d65 20706c61 696e7465 78742074 6f20656e 63727970 74207573 696e6720 5349562d 414553",
            "7bdb6e3b 432667eb 06f4d14b ff2fbd0f cb900f2f ddbe4043 26601965 c889bf17 dba77ceb 094fa663 b7a3f748 \
             ba8af829 ea64ad54 4a272e9c 485b62a3 fd5c0d",
        );
    }
}
