//! Accepts `Ed25519`, the name that RFC 9864 gives to `EdDSA` with that curve. The library knows only the latter.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use jsonwebtoken::{
    Algorithm, DecodingKey, EncodingKey, Header, Validation, crypto,
    errors::{ErrorKind, Result},
};
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Gives the `alg` of a JWK or header the library's name, and returns whether that changed it.
pub(super) fn rename_algorithm(object: &mut Value) -> bool {
    object.get_mut("alg").filter(|name| *name == "Ed25519").map(|name| *name = "EdDSA".into()).is_some()
}

/// Returns the header, the payload and the signature of `token`, if its algorithm needs [`rename_algorithm`].
fn split_renamed_token(token: &[u8]) -> Option<(Header, &str, &str)> {
    let (header, rest) = str::from_utf8(token).ok()?.split_once('.')?;
    let (payload, signature) = rest.split_once('.')?;
    let mut header = serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(header).ok()?).ok()?;
    rename_algorithm(&mut header).then(|| Some((serde_json::from_value(header).ok()?, payload, signature)))?
}

pub(super) fn decode_header(token: &[u8]) -> Result<Header> {
    jsonwebtoken::decode_header(token).or_else(|error| split_renamed_token(token).map(|parts| parts.0).ok_or(error))
}

/// Verifies the signature of `token`, and validates its claims.
pub(super) fn decode_token<T: DeserializeOwned>(token: &[u8], key: &DecodingKey, validation: &Validation) -> Result<T> {
    let Some((header, payload, signature)) = split_renamed_token(token) else {
        return Ok(jsonwebtoken::decode(token, key, validation)?.claims);
    };
    if !crypto::verify(signature, &token[..token.len() - signature.len() - 1], key, header.alg)? {
        return Err(ErrorKind::InvalidSignature.into());
    }
    // The library validates claims only together with a signature, so the verified payload gets one that it supports.
    let (secret, mut validation) = ([0; 64], validation.clone());
    let message = format!("{}.{payload}", BASE64_URL_SAFE_NO_PAD.encode(r#"{"alg":"HS256"}"#));
    let signature = crypto::sign(message.as_bytes(), &EncodingKey::from_secret(&secret)?, Algorithm::HS256)?;
    validation.algorithms = vec![Algorithm::HS256];
    Ok(jsonwebtoken::decode(format!("{message}.{signature}"), &DecodingKey::from_secret(&secret)?, &validation)?.claims)
}

#[cfg(test)]
mod tests {
    use jsonwebtoken::jwk::Jwk;
    use serde_json::json;

    use super::{super::keys::KeySet, *};

    fn build_key(seed: u8) -> EncodingKey {
        let pkcs8_prefix = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
        EncodingKey::from_ed_der(&[&pkcs8_prefix[..], &[seed; 32]].concat())
    }

    #[test]
    fn either_name_of_ed25519_is_accepted_with_a_valid_signature_and_claims() {
        for (key_name, token_name) in [("Ed25519", "Ed25519"), ("Ed25519", "EdDSA"), ("EdDSA", "Ed25519")] {
            let mut jwk = json!(Jwk::from_encoding_key(&build_key(1), Algorithm::EdDSA).unwrap());
            jwk["alg"] = key_name.into();
            let keys = KeySet::parse(json!({ "keys": [jwk] }).to_string().as_bytes()).unwrap();
            let verify_token = |seed, expiry_s: u64| {
                let parts = [json!({ "alg": token_name }), json!({ "exp": expiry_s })];
                let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
                let signature = crypto::sign(message.as_bytes(), &build_key(seed), Algorithm::EdDSA).unwrap();
                let token = format!("{message}.{signature}").into_bytes();
                let header = decode_header(&token).unwrap();
                let key = keys.iter_candidates(&header).next().unwrap();
                decode_token::<Value>(&token, key, &Validation::new(header.alg)).map_err(|error| error.into_kind())
            };
            assert_eq!(verify_token(1, 1 << 40), Ok(json!({ "exp": 1u64 << 40 })));
            assert_eq!(verify_token(2, 1 << 40), Err(ErrorKind::InvalidSignature));
            assert_eq!(verify_token(1, 1), Err(ErrorKind::ExpiredSignature));
        }
    }
}
