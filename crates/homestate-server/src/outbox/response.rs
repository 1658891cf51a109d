//! What a target's response says about the effect.

use std::time::{Duration, SystemTime};

use homestate_authority::dispatcher::Delivery;
use homestate_core::contract::{EffectResult, Outcome};
use hyper::{
    HeaderMap, StatusCode,
    header::{CONTENT_ENCODING, RETRY_AFTER},
};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

const COMPRESSION_CODINGS: [&str; 7] = ["br", "compress", "deflate", "gzip", "x-compress", "x-gzip", "zstd"];

/// The fields of a body. Any other is ignored.
#[derive(Deserialize)]
struct Report {
    outcome: Option<Outcome>,
    charged: Option<Box<RawValue>>,
    result: Option<Box<RawValue>>,
}

/// Decodes UTF-8, UTF-16 or UTF-32, replaces what is invalid, and returns whether there was nothing to replace.
/// The first character of JSON is ASCII, so without a byte order mark its zero bytes show the encoding.
fn decode_body(body: &[u8]) -> (String, bool) {
    let decode_utf_32 = |decode_unit: fn([u8; 4]) -> u32| -> Vec<Option<char>> {
        body.as_chunks().0.iter().map(|unit| char::from_u32(decode_unit(*unit))).collect()
    };
    let decode_utf_16 = |decode_unit: fn([u8; 2]) -> u16| -> Vec<Option<char>> {
        char::decode_utf16(body.as_chunks().0.iter().map(|unit| decode_unit(*unit))).map(Result::ok).collect()
    };
    let characters = match body {
        [0, 0, ..] => decode_utf_32(u32::from_be_bytes),
        [_, _, 0, 0, ..] => decode_utf_32(u32::from_le_bytes),
        [0, ..] | [0xfe, 0xff, ..] => decode_utf_16(u16::from_be_bytes),
        [_, 0, ..] | [0xff, 0xfe, ..] => decode_utf_16(u16::from_le_bytes),
        _ => return (String::from_utf8_lossy(body).into_owned(), str::from_utf8(body).is_ok()),
    };
    let text = characters.iter().map(|character| character.unwrap_or(char::REPLACEMENT_CHARACTER)).collect();
    (text, !characters.contains(&None))
}

/// Accepts a number without a fraction in any notation, and a string of digits.
fn parse_amount(json: &RawValue) -> Option<u64> {
    match serde_json::from_str(json.get()).ok()? {
        Value::String(digits) => digits.parse().ok(),
        value => value.as_u64().or_else(|| {
            value.as_f64().filter(|amount| *amount >= 0.0 && amount.fract() == 0.0).map(|amount| amount as u64)
        }),
    }
}

/// Returns what `body` states if the status is a success. An invalid `result` is dropped, and affects no other field.
fn parse_body(body: &[u8]) -> EffectResult {
    let (text, is_exact) = decode_body(body);
    let text = text.trim_start_matches('\u{feff}');
    // `serde` would also read an array as a `Report`.
    if !text.trim_ascii_start().starts_with('{') {
        return Outcome::Succeeded.into();
    }
    // An object that does not parse may have an outcome too.
    let Ok(Report { outcome, charged, result }) = serde_json::from_str(text) else { return Outcome::Unknown.into() };
    let charged = charged.as_deref().map(parse_amount);
    if outcome.is_some() && charged == Some(None) {
        return Outcome::Unknown.into();
    }
    let result = result.filter(|json| is_exact || !json.get().contains(char::REPLACEMENT_CHARACTER));
    EffectResult {
        outcome: outcome.unwrap_or(Outcome::Succeeded),
        charged: charged.flatten(),
        result: result.and_then(|json| json.get().parse().ok()),
    }
}

/// `body` is `None` if it was cut off, too long or compressed. Only the target's explicit word is `failed`.
pub(super) fn interpret_response(status: StatusCode, retry_after: Option<Duration>, body: Option<&[u8]>) -> Delivery {
    let result = parse_body(body.unwrap_or_default());
    let retry_after_ms = retry_after.map(|delay| u64::try_from(delay.as_millis()).unwrap_or(u64::MAX));
    let is_success = status.is_success() && body.is_some();
    match result.outcome {
        Outcome::Failed => Delivery::Final(result),
        Outcome::Succeeded if is_success => Delivery::Final(result),
        Outcome::Unknown if is_success => Delivery::Inconclusive { result, retry_after_ms },
        // The Idempotency-Key draft forbids repeating a request unchanged after 400 and 422, and
        // Standard Webhooks after 410. The draft's 409 means that the first attempt is still running.
        _ if matches!(status.as_u16(), 400 | 410 | 422) => Delivery::Final(Outcome::Unknown.into()),
        _ => Delivery::Inconclusive { result: Outcome::Unknown.into(), retry_after_ms },
    }
}

/// Reports whether `Content-Encoding` names a compression. Some targets put their character set there.
pub(super) fn is_compressed(headers: &HeaderMap) -> bool {
    let values = headers.get_all(CONTENT_ENCODING).iter().filter_map(|value| value.to_str().ok());
    let mut codings = values.flat_map(|value| value.split(','));
    codings.any(|coding| COMPRESSION_CODINGS.iter().any(|known| coding.trim().eq_ignore_ascii_case(known)))
}

/// Reads `Retry-After`, which is a number of seconds or an HTTP date.
pub(super) fn parse_retry_after(headers: &HeaderMap, now: SystemTime) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?.trim();
    text.parse().ok().map(Duration::from_secs).or_else(|| {
        let time = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(text).ok()?;
        SystemTime::from(time).duration_since(now).ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn interpret_body(body: &[u8]) -> (Outcome, Option<u64>, Option<String>) {
        let (Delivery::Final(result) | Delivery::Inconclusive { result, .. }) =
            interpret_response(StatusCode::OK, None, Some(body))
        else {
            panic!("a response proves that the request was sent")
        };
        (result.outcome, result.charged, result.result.map(|text| text.as_str().to_owned()))
    }

    #[test]
    fn integer_charge_applies_in_any_notation_and_beside_an_invalid_result() {
        let bodies: [&[u8]; 7] = [
            br#"{"charged": 500, "result": "\ud83d"}"#,
            b"{\"charged\": 500, \"result\": \"caf\xe9\"}",
            br#"{"outcome": "succeeded", "charged": 500, "result": 1e999}"#,
            b"{\"caf\xe9\": 1, \"charged\": 500}",
            br#"{"charged": 500.0}"#,
            br#"{"charged": 5e2}"#,
            br#"{"charged": "500"}"#,
        ];
        for body in bodies {
            assert_eq!(interpret_body(body), (Outcome::Succeeded, Some(500), None), "{}", body.escape_ascii());
        }
        for charged in ["4.5", "-1", "true", r#""5.00""#] {
            let body = format!(r#"{{"charged": {charged}, "result": 1}}"#);
            assert_eq!(interpret_body(body.as_bytes()), (Outcome::Succeeded, None, Some("1".into())), "{body}");
        }
    }

    #[test]
    fn body_in_utf_16_or_utf_32_is_decoded() {
        for prefix in ["", "\u{feff}", "\n"] {
            let text = format!(r#"{prefix}{{"outcome": "failed", "result": "café"}}"#);
            let bodies: [Vec<u8>; 4] = [
                text.encode_utf16().flat_map(u16::to_le_bytes).collect(),
                text.encode_utf16().flat_map(u16::to_be_bytes).collect(),
                text.chars().map(u32::from).flat_map(u32::to_le_bytes).collect(),
                text.chars().map(u32::from).flat_map(u32::to_be_bytes).collect(),
            ];
            for body in bodies {
                assert_eq!(interpret_body(&body), (Outcome::Failed, None, Some("\"café\"".into())), "{body:?}");
            }
        }
    }

    #[test]
    fn retry_after_is_seconds_or_a_date() {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(784_111_770);
        let cases = [
            ("120", Some(120)),
            ("Sun, 06 Nov 1994 08:49:37 GMT", Some(7)),
            ("Sun, 06 Nov 1994 08:00:00 GMT", None),
            ("-1", None),
            ("soon", None),
        ];
        for (text, expected_s) in cases {
            let headers = HeaderMap::from_iter([(RETRY_AFTER, text.parse().unwrap())]);
            assert_eq!(parse_retry_after(&headers, now), expected_s.map(Duration::from_secs), "{text}");
        }
    }
}
