//! The one reader of what users supply: text files, tokens, JSON and paths.
//!
//! Text is UTF-8, or UTF-16 with a byte-order mark. Nothing invalid is replaced or guessed.

use std::{
    fs,
    io::{self, BufRead, ErrorKind, Write},
    path::{Component, Path, PathBuf},
};

use encoding_rs::{DecoderResult, Encoding};
use serde::de::DeserializeOwned;

use crate::{Error, Result};

const CHUNK_BYTES: usize = 64 << 10;
/// An error quotes this many bytes on each side of its column.
const EXCERPT_BYTES: usize = 60;

/// Writes the text of `input` to `output` as UTF-8 without a byte-order mark.
pub fn copy_text(mut input: impl BufRead, output: &mut impl Write) -> io::Result<()> {
    let (mut decoder, mut text, mut line_number) = (encoding_rs::UTF_8.new_decoder(), vec![0; CHUNK_BYTES], 1);
    loop {
        let bytes = input.fill_buf()?;
        let is_last = bytes.is_empty();
        let (result, read_bytes, text_bytes) = decoder.decode_to_utf8_without_replacement(bytes, &mut text, is_last);
        input.consume(read_bytes);
        line_number += text[..text_bytes].iter().filter(|byte| **byte == b'\n').count();
        if let DecoderResult::Malformed(..) = result {
            let message =
                format!("line {line_number} is not valid {}; save the file as UTF-8", decoder.encoding().name());
            return Err(io::Error::new(ErrorKind::InvalidData, message));
        }
        output.write_all(&text[..text_bytes])?;
        if is_last {
            return Ok(());
        }
    }
}

pub fn decode_text(input: impl BufRead) -> io::Result<String> {
    let mut bytes = Vec::new();
    copy_text(input, &mut bytes)?;
    Ok(String::from_utf8(bytes).expect("the decoder writes UTF-8"))
}

/// Returns the text with each line end as LF. An error names `path`.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    let add_path = |error: io::Error| io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()));
    let text = fs::read(path).and_then(|bytes| decode_text(&bytes[..])).map_err(add_path)?;
    Ok(text.replace("\r\n", "\n").replace('\r', "\n"))
}

/// Returns a bearer token without the white space around it. It is empty if the file has none.
pub fn read_token_file(path: &Path) -> io::Result<String> {
    let token = read_text_file(path)?.trim().to_owned();
    match token.chars().find(|character| !character.is_ascii_graphic() && *character != ' ') {
        Some(character) => {
            let message = format!("the token in {} has {character:?}; it must be one line of ASCII", path.display());
            Err(io::Error::new(ErrorKind::InvalidData, message))
        }
        None => Ok(token),
    }
}

/// An error names the field, the line and the column, and quotes the text there.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    if Encoding::for_bom(bytes).is_some() {
        let text = decode_text(bytes).map_err(Error::invalid_input)?;
        return parse_json(text.trim_start_matches('\u{feff}').as_bytes());
    }
    serde_json::from_slice(bytes).map_err(|error| {
        if bytes.trim_ascii().is_empty() {
            return Error::invalid_input("expected JSON, but the text is empty");
        }
        // Tracking the path allocates for every field, so only a failed parse is repeated with it.
        let tracked = serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(bytes)).err();
        let path = tracked.map(|tracked| tracked.path().to_string().trim_end_matches(['.', '?']).to_owned());
        let path = path.filter(|path| !path.is_empty()).map(|path| path + ": ").unwrap_or_default();
        let line = bytes.split(|byte| *byte == b'\n').nth(error.line().saturating_sub(1)).unwrap_or_default();
        let column = error.column().min(line.len());
        let excerpt = &line[column.saturating_sub(EXCERPT_BYTES)..line.len().min(column + EXCERPT_BYTES)];
        let excerpt = String::from_utf8_lossy(excerpt).trim().replace(char::is_control, "\u{fffd}");
        Error::invalid_input(match error.is_data() || excerpt.is_empty() {
            true => format!("{path}{error}"),
            false => format!("{path}invalid JSON: {error}: {excerpt}"),
        })
    })
}

/// As [`parse_json`], for a struct. Its derived parser would also take an array, as the fields in their order.
pub(crate) fn parse_object<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    if bytes.trim_ascii_start().starts_with(b"[") {
        return Err(Error::invalid_input("expected a JSON object, not an array"));
    }
    parse_json(bytes)
}

/// Refuses a blank path, and expands a leading `~`, which no shell has done for a path from a configuration.
///
/// `base` is the directory of a relative path. If `path` exists there literally, it is ambiguous.
pub fn expand_path(path: &Path, base: &Path) -> io::Result<PathBuf> {
    let build_error = |cause: &str| io::Error::new(ErrorKind::InvalidInput, format!("the path {path:?} {cause}"));
    if path.as_os_str().as_encoded_bytes().trim_ascii().is_empty() {
        return Err(build_error("is empty"));
    }
    let mut components = path.components();
    match components.next() {
        Some(Component::Normal(name)) if name.as_encoded_bytes().starts_with(b"~") => {
            let (exists, home) = (base.join(path).exists(), std::env::home_dir().filter(|home| home.is_absolute()));
            match home {
                _ if exists && name != "~" => Ok(path.to_owned()),
                Some(home) if !exists && name == "~" => Ok(home.join(components.as_path())),
                _ => Err(build_error("cannot be expanded unambiguously; write an absolute path, or start it with ./")),
            }
        }
        _ => Ok(path.to_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Policy;

    fn encode_variants(text: &str) -> [Vec<u8>; 3] {
        let marked = format!("\u{feff}{text}");
        let encode_utf_16 = |encode: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(encode).collect();
        [encode_utf_16(u16::to_le_bytes), encode_utf_16(u16::to_be_bytes), marked.into_bytes()]
    }

    #[test]
    fn a_token_is_read_in_each_encoding_and_with_each_line_end() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for bytes in ["abc", "abc\n", "abc\r\n\r\n", " abc\r"].into_iter().flat_map(encode_variants) {
            fs::write(&file, &bytes).unwrap();
            assert_eq!(read_token_file(file.path()).unwrap(), "abc", "{bytes:?}");
        }
        for bytes in [&b"a\0b\0c\0"[..], b"abc\ndef", b"caf\xe9", "abc\u{200b}".as_bytes(), b"\xff\xfea"] {
            fs::write(&file, bytes).unwrap();
            let error = read_token_file(file.path()).unwrap_err().to_string();
            assert!(error.contains(file.path().to_str().unwrap()), "{error}");
        }
    }

    #[test]
    fn json_is_read_in_each_encoding() {
        for bytes in encode_variants("\r\n[\"café\"]\r\n") {
            assert_eq!(parse_json::<Vec<String>>(&bytes).unwrap(), ["café"]);
        }
    }

    #[test]
    fn a_json_error_shows_its_cause() {
        for (text, expected) in [
            ("// purchases\n{}", "// purchases"),
            ("```json\n{}\n```", "```json"),
            ("{\"kinds\": {\"buy\": {\"consistency\":\nnull}}}", "kinds.buy.consistency"),
            ("{\n“kinds”: {}}", "“kinds”"),
            ("\r\n", "empty"),
            ("{\"kinds\": {},}", "trailing comma"),
        ] {
            let error = parse_json::<Policy>(text.as_bytes()).unwrap_err();
            assert!(error.message.contains(expected), "{error}");
        }
    }

    #[test]
    fn a_tilde_is_expanded_unless_that_is_ambiguous() {
        let base = tempfile::tempdir().unwrap();
        fs::create_dir_all(base.path().join("~/literal")).unwrap();
        let expand = |text: &str| expand_path(Path::new(text), base.path()).ok();
        assert_eq!(expand("~/store"), std::env::home_dir().map(|home| home.join("store")));
        assert_eq!(expand("./~/literal"), Some("./~/literal".into()));
        assert_eq!(["", " ", "~/literal", "~gisela/store"].map(expand), [const { None }; 4]);
    }
}
