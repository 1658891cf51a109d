//! The stored form of an action's request id, idempotency key, payload and result.
//!
//! All of it is deterministic, so a retry has the same content hash. A document is bound to its stored request id.

use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::Value;

use super::{Scope, ScopeId};
use crate::{
    Result,
    limits::validate_size,
    model::{Action, ActionWrite, Effect, EffectResult, JsonText, Report, idempotency::format_key_hash, validate_name},
    scope_id::NAME_MARKER,
};

const MAX_PRIVATE_NAME_BYTES: usize = 128;
const UNREADABLE_DOCUMENT: &str = r#"{"error":"the document fails authentication"}"#;

impl Scope {
    /// Returns the stored form of a request id, a group id or a refund id. `field` names it in an error.
    pub fn encode_name(&self, field: &str, name: &str) -> Result<String> {
        validate_name(field, name)?;
        Ok(match (self.id, &self.key) {
            (None, _) => name.to_owned(),
            (Some(id), None) => format!("{NAME_MARKER}{id}{name}"),
            (Some(id), Some(key)) => {
                validate_size(&format!("{field} in a private scope"), name.len(), MAX_PRIVATE_NAME_BYTES)?;
                format!("{NAME_MARKER}{id}{}", key.encrypt_name(&[b"name"], name))
            }
        })
    }

    /// Returns `None` if `stored` is of another scope or fails authentication.
    pub fn decode_name(&self, stored: &str) -> Option<String> {
        let (id, rest) = ScopeId::split_name(stored).map_or((None, stored), |(id, rest)| (Some(id), rest));
        let rest = (id == self.id).then_some(rest)?;
        self.key.map_or_else(|| Some(rest.to_owned()), |key| key.decrypt_name(&[b"name"], rest))
    }

    /// An idempotency key is household-wide, so its ciphertext is followed by `/` and the hash that every scope computes.
    fn encode_idempotency_key(&self, key: String) -> Result<String> {
        let stored = self.encode_name("idempotency_key", &key)?;
        Ok(if self.is_private() { format!("{stored}/{}", format_key_hash(&key)?) } else { key })
    }

    fn encode_document(&self, field: &str, stored_id: &str, document: JsonText) -> JsonText {
        let Some(key) = &self.key else { return document };
        let ciphertext = key.encrypt(&[field.as_bytes(), stored_id.as_bytes()], document.as_str().as_bytes());
        Value::from(STANDARD.encode(ciphertext)).into()
    }

    /// A document that is no JSON string is the store's own message, such as that of a result beyond the limit.
    pub(super) fn decode_document(&self, field: &str, stored_id: &str, document: JsonText) -> JsonText {
        let (Some(key), Some(text)) = (&self.key, document.as_str().strip_prefix('"')) else { return document };
        let decrypt = || {
            let ciphertext = STANDARD.decode(text.strip_suffix('"')?).ok()?;
            String::from_utf8(key.decrypt(&[field.as_bytes(), stored_id.as_bytes()], &ciphertext)?).ok()?.parse().ok()
        };
        decrypt().unwrap_or_else(|| UNREADABLE_DOCUMENT.parse().expect("it is JSON"))
    }

    fn encode_writes(&self, stored_id: &str, writes: &mut [ActionWrite]) -> Result<()> {
        for write in writes {
            (write.key, write.value) = self.encode_write(&write.key, write.value.take(), stored_id.as_bytes())?;
        }
        Ok(())
    }

    /// Returns `None` if `write` is of another scope or fails authentication.
    pub(super) fn decode_action_write(&self, ActionWrite { key, value }: ActionWrite) -> Option<ActionWrite> {
        let value = value.map_or(Some(None), |value| self.decode_value(&key, &value).map(Some))?;
        Some(ActionWrite { key: self.decode_key(&key)?, value })
    }

    /// Leaves `depends_on`, whose ids may be of any scope, to the caller.
    pub fn encode_action(&self, mut action: Action) -> Result<Action> {
        let stored_id = self.encode_name("request_id", &action.request_id)?;
        self.encode_writes(&stored_id, &mut action.writes)?;
        self.encode_writes(&stored_id, &mut action.writes_on_success)?;
        Ok(Action {
            scope: None,
            idempotency_key: action.idempotency_key.map(|key| self.encode_idempotency_key(key)).transpose()?,
            payload: action.payload.map(|payload| self.encode_document("payload", &stored_id, payload)),
            request_id: stored_id,
            ..action
        })
    }

    /// The writes of a report are in the scope of its action.
    pub fn encode_report(&self, stored_id: &str, mut report: Report) -> Result<Report> {
        self.encode_writes(stored_id, &mut report.writes)?;
        Ok(Report { result: report.result.map(|result| self.encode_document("result", stored_id, result)), ..report })
    }

    pub fn encode_result(&self, stored_id: &str, result: EffectResult) -> EffectResult {
        EffectResult { result: result.result.map(|text| self.encode_document("result", stored_id, text)), ..result }
    }

    /// Returns `None` as [`Self::decode_name`] does.
    pub fn decode_effect(&self, effect: Effect) -> Option<Effect> {
        let idempotency_key = match effect.idempotency_key {
            Some(key) if self.is_private() => Some(self.decode_name(key.split_once('/')?.0)?),
            key => key,
        };
        Some(Effect {
            idempotency_key,
            payload: effect.payload.map(|payload| self.decode_document("payload", &effect.request_id, payload)),
            request_id: self.decode_name(&effect.request_id)?,
            ..effect
        })
    }
}
