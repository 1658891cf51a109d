//! Finds the ends of TLS records in a byte stream. A receiver can use no byte of a record before its last.

const HEADER_BYTES: usize = 5;
/// From `change_cipher_spec` to `application_data`.
const CONTENT_TYPES: std::ops::RangeInclusive<u8> = 20..=23;

#[derive(Default)]
pub struct RecordTracker {
    /// The received part of the current record's header.
    header: Vec<u8>,
    remaining_body_bytes: usize,
    is_not_tls: bool,
}

impl RecordTracker {
    /// Consumes the next `bytes` of the stream, and returns whether a receiver can act on them.
    pub fn advance(&mut self, mut bytes: &[u8]) -> bool {
        let mut has_record_end = false;
        while !bytes.is_empty() && !self.is_not_tls {
            if self.remaining_body_bytes == 0 {
                self.header.extend(bytes.split_off_first());
                self.is_not_tls = !CONTENT_TYPES.contains(&self.header[0]);
                let Ok([.., high, low]) = <[u8; HEADER_BYTES]>::try_from(&self.header[..]) else { continue };
                self.remaining_body_bytes = u16::from_be_bytes([high, low]).into();
                self.header.clear();
            }
            let length = self.remaining_body_bytes.min(bytes.len());
            (bytes, self.remaining_body_bytes) = (&bytes[length..], self.remaining_body_bytes - length);
            has_record_end |= self.remaining_body_bytes == 0;
        }
        has_record_end || self.is_not_tls
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_part_with_the_end_of_a_record_is_usable() {
        let stream = [&[23, 3, 3, 0, 4][..], &[0; 4], &[23, 3, 3, 1, 0], &[0; 256]].concat();
        let mut tracker = RecordTracker::default();
        let parts = [0..3, 3..8, 8..11, 11..269, 269..270];
        assert_eq!(parts.map(|range| tracker.advance(&stream[range])), [false, false, true, false, true]);
        assert!(RecordTracker::default().advance(b"GET"));
    }
}
