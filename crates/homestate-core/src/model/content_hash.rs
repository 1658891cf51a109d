//! The hashes by which a retry is compared with its action or report.
//!
//! Version 1 hashed JSON with its numbers rounded to 64 bits, and its hashes are stored forever. Content without a
//! fraction or an integer beyond 64 bits still has that hash. Any other has a *precise* hash: 6 bytes of the version 1
//! hash, [`PRECISE_TAG`], and 6 bytes that cover the exact numbers too.

use std::{collections::BTreeMap, ops::Range};

use serde_json::value::RawValue;

use super::{ContentHash, JsonText, action::compute_hash, json::parse_json};
use crate::Result;

const PRECISE_TAG: [u8; 4] = *b"num2";
pub(crate) const SHORT_HASH_BYTES: usize = 6;
const TAG_RANGE: Range<usize> = SHORT_HASH_BYTES..SHORT_HASH_BYTES + PRECISE_TAG.len();
/// Follows [`PRECISE_TAG`], so that every release keeps it in a summary and compares only the bytes before the tags.
const CONFIRMATION_TAG: [u8; 6] = *b"agreed";
/// Takes the place of [`CONFIRMATION_TAG`] if only reports have stated the outcome.
const REPORT_ONLY_TAG: [u8; 6] = *b"report";

/// Returns the hash of content that includes `json`, and whose version 1 hash is `rounded_hash`.
pub(crate) fn refine_hash(rounded_hash: ContentHash, json: Option<&JsonText>) -> Result<ContentHash> {
    let mut numbers = Vec::new();
    json.map_or(Ok(()), |json| collect_rounded_numbers(json.as_str(), &mut numbers))?;
    if numbers.is_empty() {
        return Ok(rounded_hash);
    }
    let mut hash = compute_hash(&(rounded_hash, numbers))?;
    hash[..TAG_RANGE.start].copy_from_slice(&rounded_hash[..TAG_RANGE.start]);
    hash[TAG_RANGE].copy_from_slice(&PRECISE_TAG);
    Ok(hash)
}

fn is_precise(hash: &ContentHash) -> bool {
    hash[TAG_RANGE] == PRECISE_TAG
}

/// Marks `report_hash` as that of a report which agrees with the outcome of the executor or the gate.
pub(crate) fn add_confirmation_tag(mut report_hash: ContentHash) -> ContentHash {
    report_hash[TAG_RANGE].copy_from_slice(&PRECISE_TAG);
    report_hash[TAG_RANGE.end..].copy_from_slice(&CONFIRMATION_TAG);
    report_hash
}

pub(crate) fn has_confirmation_tag(report_hash: ContentHash) -> bool {
    report_hash == add_confirmation_tag(report_hash)
}

/// Marks `report_hash` as that of a report whose outcome no executor has recorded. A precise hash has no room for that.
pub(crate) fn add_report_only_tag(mut report_hash: ContentHash) -> ContentHash {
    if !is_precise(&report_hash) {
        report_hash[TAG_RANGE].copy_from_slice(&PRECISE_TAG);
        report_hash[TAG_RANGE.end..].copy_from_slice(&REPORT_ONLY_TAG);
    }
    report_hash
}

/// Reports whether `report_hash` has either tag, and so shows who stated the outcome.
pub(crate) fn has_origin_tag(report_hash: ContentHash) -> bool {
    has_confirmation_tag(report_hash) || (is_precise(&report_hash) && report_hash.ends_with(&REPORT_ONLY_TAG))
}

/// Zeroes all but [`SHORT_HASH_BYTES`], so that the hash compresses. A precise hash stays as it is.
pub(crate) fn shorten_hash(mut hash: ContentHash) -> ContentHash {
    if !is_precise(&hash) {
        hash[SHORT_HASH_BYTES..].fill(0);
    }
    hash
}

/// Reports whether two hashes have the same content. Against a version 1 hash, only the rounded numbers count.
pub fn is_same_content(left: &ContentHash, right: &ContentHash) -> bool {
    let is_short = |hash: &ContentHash| hash[SHORT_HASH_BYTES..].iter().all(|byte| *byte == 0);
    let is_prefix_enough = is_precise(left) != is_precise(right) || is_short(left) || is_short(right);
    left == right || (is_prefix_enough && left[..TAG_RANGE.start] == right[..TAG_RANGE.start])
}

/// Appends the numbers of `text` that are not 64-bit integers, in the order of the sorted keys.
fn collect_rounded_numbers(text: &str, numbers: &mut Vec<(String, i64)>) -> Result<()> {
    let children: Vec<&RawValue> = match text.as_bytes().first() {
        Some(b'[') => parse_json(text)?,
        Some(b'{') => parse_json::<BTreeMap<String, &RawValue>>(text)?.into_values().collect(),
        Some(b'-' | b'0'..=b'9') if text.parse::<u64>().is_err() && text.parse::<i64>().is_err() => {
            numbers.push(normalize_number(text));
            return Ok(());
        }
        _ => return Ok(()),
    };
    children.into_iter().try_for_each(|child| collect_rounded_numbers(child.get(), numbers))
}

/// Returns the significant digits and the decimal exponent of a JSON number. The rounded hash covers the sign.
fn normalize_number(text: &str) -> (String, i64) {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = format!("{integer}{fraction}");
    let significant = digits.trim_end_matches('0');
    let shift = (digits.len() - significant.len()) as i64 - fraction.len() as i64;
    match significant.trim_start_matches(['-', '0']) {
        "" => (String::new(), 0),
        significant => (significant.to_owned(), exponent.parse().unwrap_or(i64::MIN).saturating_add(shift)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the version 1 hash and the current one.
    fn hash_json(text: &str) -> [ContentHash; 2] {
        let json: JsonText = text.parse().unwrap();
        let rounded_hash = compute_hash(&json.normalize().unwrap()).unwrap();
        [rounded_hash, refine_hash(rounded_hash, Some(&json)).unwrap()]
    }

    #[test]
    fn every_digit_counts_except_against_a_version_1_hash() {
        for (left, right, is_same, is_same_in_version_1) in [
            ("18446744073709551617", "18446744073709551618", false, true),
            (r#"{"a": [0.1]}"#, r#"{"a": [0.10000000000000000001]}"#, false, true),
            (r#"{"b": 1.50, "a": [ 2.5, 0.0 ]}"#, r#"{"a":[25e-1,0e5],"b":0.15E+1}"#, true, true),
            ("[1, 2]", "[1,2]", true, true),
            ("1.5", "-1.5", false, false),
            ("1.5", "1", false, false),
        ] {
            let ([old, new], [_, other]) = (hash_json(left), hash_json(right));
            assert_eq!(is_same_content(&new, &other), is_same, "{left} {right}");
            assert_eq!(is_same_content(&old, &other), is_same_in_version_1, "{left} {right}");
            assert!(is_same_content(&new, &old));
            assert_eq!(is_same_content(&shorten_hash(new), &other), is_same, "{left} {right}");
            assert_eq!(is_same_content(&shorten_hash(old), &other), is_same_in_version_1, "{left} {right}");
        }
    }
}
