//! What a target's response says about the effect.

use std::time::{Duration, SystemTime};

use homestate_core::contract::{Delivery, EffectResult, JsonText, Outcome};
use hyper::{
    HeaderMap, StatusCode,
    header::{CONTENT_ENCODING, RETRY_AFTER},
};
use serde::{Deserialize, de::IgnoredAny};

const COMPRESSION_CODINGS: [&str; 7] = ["br", "compress", "deflate", "gzip", "x-compress", "x-gzip", "zstd"];

/// The fields of a body. Any other is ignored.
#[derive(Deserialize)]
struct Report {
    outcome: Option<Outcome>,
    charged: Option<u64>,
    result: Option<JsonText>,
}

#[derive(Deserialize)]
struct OutcomeProbe {
    outcome: Option<IgnoredAny>,
}

/// `body` is `None` if it was cut off, too long or compressed. Only the target's explicit word is `failed`.
pub(super) fn interpret_response(status: StatusCode, retry_after: Option<Duration>, body: Option<&[u8]>) -> Delivery {
    let body = body.map(|body| body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body));
    // `serde` would also read an array as these structs.
    let object = body.filter(|body| body.trim_ascii_start().starts_with(b"{")).unwrap_or(b"{}");
    let result = match serde_json::from_slice(object) {
        Ok(Report { outcome, charged, result }) => {
            EffectResult { outcome: outcome.unwrap_or(Outcome::Succeeded), charged, result }
        }
        // An object that does not parse may have an outcome too.
        Err(_) if !serde_json::from_slice(object).is_ok_and(|probe: OutcomeProbe| probe.outcome.is_none()) => {
            Outcome::Unknown.into()
        }
        Err(_) => Outcome::Succeeded.into(),
    };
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
