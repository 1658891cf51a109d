//! Stateless session tickets, with which a device skips both certificates and three signature operations.
//!
//! A day's key is derived from the device issuer's key. So every node has it without coordination, also after a
//! restart, and replacing the issuer voids every ticket. A resumed session still exchanges fresh keys, so a ticket
//! key decrypts no traffic. A ticket is the day, a nonce, and rustls's session state under AES-256-GCM.

use std::fmt;

use ring::{
    aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce},
    hkdf::{HKDF_SHA256, Prk, Salt},
    rand::{SecureRandom, SystemRandom},
};
use rustls::server::ProducesTickets;

use crate::{DeviceIssuer, ExpiryClock};

const DAY_S: i64 = 86_400;
/// The longest lifetime that TLS 1.3 allows.
const LIFETIME_DAYS: i64 = 7;

pub(super) struct Ticketer {
    secret: Prk,
    /// While the time is unknown, no ticket is issued or accepted.
    clock: ExpiryClock,
}

impl Ticketer {
    pub fn new(issuer: &DeviceIssuer, clock: ExpiryClock) -> Self {
        Self { secret: Salt::new(HKDF_SHA256, b"homestate session tickets").extract(issuer.get_secret()), clock }
    }

    fn get_day(&self) -> Option<i64> {
        Some((self.clock)()?.div_euclid(DAY_S))
    }

    fn derive_key(&self, day: &[u8; 8]) -> Option<LessSafeKey> {
        Some(LessSafeKey::new(self.secret.expand(&[day], &AES_256_GCM).ok()?.into()))
    }
}

impl ProducesTickets for Ticketer {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        (LIFETIME_DAYS * DAY_S) as u32
    }

    fn encrypt(&self, state: &[u8]) -> Option<Vec<u8>> {
        let (day, mut nonce, mut sealed) = (self.get_day()?.to_be_bytes(), [0; NONCE_LEN], state.to_vec());
        SystemRandom::new().fill(&mut nonce).ok()?;
        let key = self.derive_key(&day)?;
        key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut sealed).ok()?;
        Some([&day[..], &nonce, &sealed].concat())
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        let (day, rest) = ticket.split_first_chunk()?;
        let (nonce, sealed) = rest.split_first_chunk()?;
        // At midnight the node that issued the ticket may be a day ahead of this one.
        if !(-1..LIFETIME_DAYS).contains(&self.get_day()?.checked_sub(i64::from_be_bytes(*day))?) {
            return None;
        }
        let (key, mut state) = (self.derive_key(day)?, sealed.to_vec());
        let state_bytes = key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), &mut state).ok()?.len();
        state.truncate(state_bytes);
        Some(state)
    }
}

impl fmt::Debug for Ticketer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Ticketer")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CertificateAuthority;

    #[test]
    fn a_changed_or_truncated_ticket_is_refused() {
        let authority = CertificateAuthority::generate().unwrap();
        let ticketer = Ticketer::new(authority.device_issuer(), std::sync::Arc::new(|| Some(1_800_000_000)));
        let ticket = ticketer.encrypt(b"state").unwrap();
        assert_eq!(ticketer.decrypt(&ticket).unwrap(), b"state");
        for index in 0..ticket.len() {
            let mut changed = ticket.clone();
            changed[index] ^= 1;
            assert_eq!((ticketer.decrypt(&changed), ticketer.decrypt(&ticket[..index])), (None, None), "{index}");
        }
    }
}
