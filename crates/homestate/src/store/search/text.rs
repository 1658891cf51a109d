//! Converts items and queries to the text that FTS5 tokenizes.
//!
//! Its tokenizer splits only at spaces and punctuation. In a script without spaces each character therefore becomes a
//! token, and a query's word becomes a phrase of them. Its tables end at Unicode 6.1, and it takes every later character
//! for a letter without case, so separators and case are converted here.

use std::borrow::Cow;

use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

/// A shorter word matches only itself.
const MIN_PREFIX_CHARACTERS: usize = 3;
/// JSON in a JSON string is decoded to this depth.
const MAX_JSON_DEPTH: usize = 4;

fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() || is_combining_mark(character)
}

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

/// Replaces the `T` and the `Z` of each ISO 8601 timestamp with a space, so that its date and its time are phrases.
fn split_timestamps(text: &str) -> Cow<'_, str> {
    let (bytes, mut output) = (text.as_bytes(), Cow::Borrowed(text));
    for (index, _) in text.match_indices('-') {
        let [_, b'0'..=b'3', b'0'..=b'9', b'T' | b't', b'0'..=b'2', b'0'..=b'9', ..] = bytes[index..] else { continue };
        if !bytes[..index].last().is_some_and(u8::is_ascii_digit) {
            continue;
        }
        let time = bytes[index + 4..].iter().take_while(|byte| byte.is_ascii_digit() || b":.,".contains(byte));
        let end_index = index + 4 + time.count();
        let zone_index = matches!(bytes.get(end_index), Some(b'Z' | b'z')).then_some(end_index);
        for index in std::iter::once(index + 3).chain(zone_index) {
            output.to_mut().replace_range(index..=index, " ");
        }
    }
    output
}

/// Appends `text` in its compatibility form, and a space.
pub(super) fn append_text(output: &mut String, text: &str) {
    let text = &*split_timestamps(text);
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
                // Greek uppercase has no accents, and FTS5 removes only Latin ones.
                'ΐ'..='ώ' | 'ἀ'..='ῼ' if character.is_alphabetic() => output.extend(character.nfd().next()),
                _ if is_word_character(character) => output.push(character),
                _ => output.push(' '),
            }
        }
    }
    output.push(' ');
}

/// Appends a UTF-8 `value`. If it has only the tokens of JSON, the escapes of its strings are decoded.
pub(super) fn append_value(output: &mut String, value: &[u8]) {
    if let Ok(text) = std::str::from_utf8(value) {
        append_unescaped(output, text, MAX_JSON_DEPTH);
    }
}

fn append_unescaped(output: &mut String, text: &str, depth: usize) {
    let length = output.len();
    if !(depth > 0 && text.contains('\\') && append_json(output, text, depth)) {
        output.truncate(length);
        append_text(output, text);
    }
}

/// Returns `false` if `text` has any other token. Only the strings are converted, so numbers keep their text, and JSON
/// Lines and `NaN` need no case.
fn append_json(output: &mut String, mut text: &str, depth: usize) -> bool {
    let is_scalar = |token: &str| matches!(token, "" | "true" | "false" | "null") || token.parse::<f64>().is_ok();
    loop {
        let (scalars, rest) = text.split_at(text.find('"').unwrap_or(text.len()));
        if !scalars.split(|character| "{}[]:, \t\r\n\u{feff}".contains(character)).all(is_scalar) {
            return false;
        }
        append_text(output, scalars);
        let mut strings = serde_json::Deserializer::from_str(rest).into_iter::<String>();
        let Some(Ok(string)) = strings.next() else { return rest.is_empty() };
        append_unescaped(output, &string, depth - 1);
        text = &rest[strings.byte_offset()..];
    }
}

/// Returns the FTS5 expression that requires each word of `query`, or `None` if it has no word.
pub(super) fn build_expression(query: &str) -> Option<String> {
    let characters = Vec::from_iter(query.nfkc());
    let is_digit = |index: usize| characters.get(index).is_some_and(|character| character.is_numeric());
    let mut words = String::new();
    for (index, &character) in characters.iter().enumerate() {
        // The parts of a number or a date stay one phrase.
        let is_in_number = character.is_ascii_punctuation() && is_digit(index.wrapping_sub(1)) && is_digit(index + 1);
        words.push(if is_word_character(character) || character == '\u{ad}' || is_in_number { character } else { ' ' });
    }
    // Ranking visits every phrase for each occurrence of each phrase, so a repeated word would take quadratic time.
    let mut seen_phrases = std::collections::HashSet::new();
    let phrases = words.split(' ').filter_map(build_phrase);
    let phrases = Vec::from_iter(phrases.filter(|phrase| seen_phrases.insert(phrase.to_lowercase())));
    (!phrases.is_empty()).then(|| phrases.join(" AND "))
}

fn build_phrase(word: &str) -> Option<String> {
    let mut text = String::new();
    append_text(&mut text, word);
    let last_token =
        text.rsplit(|character| !is_word_character(character)).find(|token| token.contains(char::is_alphanumeric))?;
    let is_prefix = last_token.chars().count() >= MIN_PREFIX_CHARACTERS && !last_token.ends_with(char::is_numeric);
    let phrase = format!("\"{}\"", text.replace('"', " "));
    // A whole word matches both phrases, and so ranks above a longer one.
    Some(if is_prefix { format!("({phrase} OR {phrase} *)") } else { phrase })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_word_is_one_phrase() {
        assert_eq!(build_expression(&"0 Scarf, scarf 0 red ".repeat(40)), build_expression("0 Scarf red"));
    }
}
