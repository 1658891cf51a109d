//! Reads the JSON objects of an import, whatever white space is between them. They may also be in arrays.

use std::io::Read;

use serde::de::DeserializeOwned;

use crate::{Error, Result};

const MIN_READ_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, PartialEq)]
enum Position {
    OutsideArray,
    BeforeElement,
    AfterElement,
}

pub(super) struct RecordReader<R> {
    input: R,
    max_record_bytes: usize,
    buffer: Vec<u8>,
    /// The bytes of `buffer` that are consumed.
    offset: usize,
    line_number: u64,
    /// An LF after a CR ends no further line.
    previous_byte: u8,
    position: Position,
}

impl<R: Read> RecordReader<R> {
    pub fn new(input: R, max_record_bytes: usize) -> Self {
        Self {
            input,
            max_record_bytes,
            buffer: Vec::new(),
            offset: 0,
            line_number: 1,
            previous_byte: 0,
            position: Position::OutsideArray,
        }
    }

    /// Returns the next record, with the number of its first line.
    pub fn read_record<T: DeserializeOwned>(&mut self) -> Result<Option<(u64, T)>> {
        use Position::*;
        loop {
            if self.buffer.len() - self.offset < BYTE_ORDER_MARK.len() {
                self.read_more()?;
            }
            let (position, byte_count) = match (self.position, &self.buffer[self.offset..]) {
                (OutsideArray, []) => return Ok(None),
                (_, []) => return Err(self.build_error("the input ends inside an array")),
                (OutsideArray | BeforeElement, [b'{', ..]) => return self.parse_object().map(Some),
                (position, [byte, ..]) if byte.is_ascii_whitespace() => (position, 1),
                // Each of several concatenated files may have one.
                (OutsideArray, text) if text.starts_with(BYTE_ORDER_MARK) => (OutsideArray, BYTE_ORDER_MARK.len()),
                (OutsideArray, [b'[', ..]) | (AfterElement, [b',', ..]) => (BeforeElement, 1),
                (BeforeElement | AfterElement, [b']', ..]) => (OutsideArray, 1),
                (position, text) => {
                    let expected = if position == AfterElement { "`,` or `]`" } else { "a JSON object" };
                    let start = String::from_utf8_lossy(&text[..text.len().min(40)]);
                    let found = start.lines().next().unwrap_or_default();
                    return Err(self.build_error(format!("expected {expected}, found {found:?}")));
                }
            };
            self.position = position;
            self.consume_bytes(byte_count);
        }
    }

    fn parse_object<T: DeserializeOwned>(&mut self) -> Result<(u64, T)> {
        loop {
            let text = &self.buffer[self.offset..];
            let mut objects = serde_json::Deserializer::from_slice(text).into_iter();
            let (result, byte_count) = (objects.next().expect("the text starts with `{`"), objects.byte_offset());
            let is_too_long = text.len() > self.max_record_bytes;
            match result {
                Ok(record) => {
                    let line_number = self.line_number;
                    self.consume_bytes(byte_count);
                    if self.position == Position::BeforeElement {
                        self.position = Position::AfterElement;
                    }
                    return Ok((line_number, record));
                }
                // The error may be that of a record which continues after the buffer.
                Err(_) if !is_too_long && self.read_more()? => {}
                Err(error) if is_too_long && error.is_eof() => {
                    return Err(self.build_error(format!("the record exceeds {} bytes", self.max_record_bytes)));
                }
                Err(error) => {
                    let line = format!(" at line {} column ", error.line());
                    let absolute_line = format!(" at line {} column ", self.line_number + error.line() as u64 - 1);
                    let replacement = if error.line() == 1 { " at column " } else { &absolute_line };
                    return Err(self.build_error(error.to_string().replace(&line, replacement)));
                }
            }
        }
    }

    /// Doubles the bytes that are not consumed. Returns false at the end of the input.
    fn read_more(&mut self) -> Result<bool> {
        self.buffer.drain(..std::mem::take(&mut self.offset));
        let byte_count = self.buffer.len().max(MIN_READ_BYTES) as u64;
        Ok(self.input.by_ref().take(byte_count).read_to_end(&mut self.buffer)? > 0)
    }

    fn consume_bytes(&mut self, byte_count: usize) {
        for &byte in &self.buffer[self.offset..][..byte_count] {
            self.line_number += u64::from(byte == b'\r' || (byte == b'\n' && self.previous_byte != b'\r'));
            self.previous_byte = byte;
        }
        self.offset += byte_count;
    }

    fn build_error(&self, cause: impl std::fmt::Display) -> Error {
        Error::from_invalid_input(format!("line {}: {cause}", self.line_number))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    fn read_line_numbers(text: &str) -> Result<Vec<u64>> {
        let mut reader = RecordReader::new(text.as_bytes(), 1 << 20);
        std::iter::from_fn(|| reader.read_record::<Value>().transpose()).map(|record| Ok(record?.0)).collect()
    }

    #[test]
    fn records_with_unambiguous_boundaries_are_read() {
        for (text, expected) in [
            ("{}\n{}\n", [1, 2]),
            ("{}\r{}", [1, 2]),
            ("{}\r\n\r\n{}\r\n", [1, 3]),
            ("{}{}", [1, 1]),
            ("\u{feff}{}\u{feff}{}", [1, 1]),
            ("{\n  \"key\": \"}{\"\n}\n{}", [1, 4]),
            ("[\n  {},\n  {}\n]\n[]", [2, 3]),
        ] {
            assert_eq!(read_line_numbers(text).unwrap(), expected, "{text:?}");
        }
    }

    #[test]
    fn a_record_may_span_reads() {
        for padding_bytes in MIN_READ_BYTES - 20..MIN_READ_BYTES {
            let text = format!("{}\u{feff}{{\"é\": -1.5e3}}\n{{}}", " ".repeat(padding_bytes));
            assert_eq!(read_line_numbers(&text).unwrap(), [1, 2]);
        }
    }

    #[test]
    fn an_error_names_its_line_and_its_cause() {
        for (text, expected) in [
            ("{}\rkey,value\n", "line 2: expected a JSON object, found \"key,value\""),
            ("{}\n{\"key\":\n{}\n{}", "line 2: expected `,` or `}` at line 4 column 1"),
            ("[{},\n{}", "line 2: the input ends inside an array"),
            (&format!("{{\"key\": \"{}", "x".repeat(4 << 20)), "line 1: the record exceeds"),
        ] {
            let error = read_line_numbers(text).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
