//! Converts items and queries to the text that FTS5 tokenizes.
//!
//! Its tokenizer splits only at spaces and punctuation. In a script without spaces each character therefore becomes a
//! token, and a query's word becomes a phrase of them. Its tables end at Unicode 6.1, and it takes every later character
//! for a letter without case, so separators and case are converted here.

use serde_json::Value;
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// A shorter word matches only itself.
const MIN_PREFIX_CHARACTERS: usize = 3;

fn is_unspaced(character: char) -> bool {
    matches!(character,
        '\u{0e00}'..='\u{0fff}' // Thai, Lao and Tibetan
        | '\u{1000}'..='\u{109f}' // Myanmar
        | '\u{1780}'..='\u{17ff}' // Khmer
        | '\u{3005}'..='\u{3007}' | '\u{3040}'..='\u{312f}' // Kana and Bopomofo
        | '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{3ffff}' // Han
        | '\u{ac00}'..='\u{d7af}' // Hangul, which joins particles to words
    )
}

/// Appends `text` in its compatibility form, and a space.
pub(super) fn append_text(output: &mut String, text: &str) {
    if text.is_ascii() {
        output.push_str(text);
    } else {
        for character in text.nfkc().flat_map(char::to_lowercase) {
            match character {
                'ß' => output.push_str("ss"),
                // These letters have no decomposition into a base and an accent.
                'đ' => output.push('d'),
                'ı' => output.push('i'),
                'ł' => output.push('l'),
                'ø' => output.push('o'),
                // A soft hyphen is inside a word.
                '\u{ad}' => {}
                // A variation selector or a keycap is a mark, and would join the word that follows an emoji.
                '\u{fe00}'..='\u{fe0f}' | '\u{e0100}'..='\u{e01ef}' | '\u{20e3}' => output.push(' '),
                _ if is_unspaced(character) => output.extend([' ', character, ' ']),
                _ if character.is_alphanumeric() || is_combining_mark(character) => output.push(character),
                _ => output.push(' '),
            }
        }
    }
    output.push(' ');
}

/// Appends a UTF-8 `value`. The escapes of a JSON value are decoded.
pub(super) fn append_value(output: &mut String, value: &[u8]) {
    let Ok(text) = std::str::from_utf8(value) else { return };
    match text.contains('\\').then(|| serde_json::from_str(text).ok()).flatten() {
        Some(json) => append_json(output, &json),
        None => append_text(output, text),
    }
}

fn append_json(output: &mut String, json: &Value) {
    match json {
        Value::String(text) => append_text(output, text),
        Value::Array(elements) => elements.iter().for_each(|element| append_json(output, element)),
        Value::Object(members) => members.iter().for_each(|(name, member)| {
            append_text(output, name);
            append_json(output, member);
        }),
        scalar => append_text(output, &scalar.to_string()),
    }
}

/// Returns the FTS5 expression that requires each word of `query`, or `None` if it has no word.
pub(super) fn build_expression(query: &str) -> Option<String> {
    let words = query.split(|character: char| character.is_whitespace() || character.is_control());
    let phrases = Vec::from_iter(words.filter_map(build_phrase));
    (!phrases.is_empty()).then(|| phrases.join(" AND "))
}

fn build_phrase(word: &str) -> Option<String> {
    let mut text = String::new();
    append_text(&mut text, word);
    let last_token = text.rsplit(|character: char| !character.is_alphanumeric()).find(|token| !token.is_empty())?;
    let is_prefix = last_token.chars().count() >= MIN_PREFIX_CHARACTERS && last_token.ends_with(char::is_alphabetic);
    let phrase = format!("\"{}\"", text.replace('"', " "));
    // A whole word matches both phrases, and so ranks above a longer one.
    Some(if is_prefix { format!("({phrase} OR {phrase} *)") } else { phrase })
}
