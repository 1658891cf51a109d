//! The checksum of a page, which also corrects one flipped bit.
//!
//! Its low half is a CRC-32, whose difference locates the bit. Its high half is an independent hash,
//! seeded with the page's number, which confirms a correction and detects a misplaced page.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const PAGE_BYTES: usize = 4096;
/// SQLite leaves this many bytes at the end of each page of the database file for the checksum.
pub const RESERVED_BYTES: usize = 8;
pub const USABLE_BYTES: usize = PAGE_BYTES - RESERVED_BYTES;
/// Of the byte in the file's header that holds [`RESERVED_BYTES`].
pub const RESERVED_BYTES_OFFSET: usize = 20;
/// SQLite never writes the page at this offset, which holds its lock bytes.
pub(super) const LOCK_PAGE_NUMBER: u32 = (1 << 30) / PAGE_BYTES as u32 + 1;
pub(super) const TABLE_LEAF: u8 = 0x0d;
pub(super) const INDEX_LEAF: u8 = 0x0a;
const CRC_POLYNOMIAL: u32 = 0xedb8_8320;

pub type Page = [u8; PAGE_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Intact,
    /// One bit was wrong, and the buffer now has the right bytes.
    Corrected,
    Damaged,
}

pub(super) fn compute_checksum(bytes: &[u8], page_number: u32) -> u64 {
    xxh3_64_with_seed(bytes, page_number.into()) << 32 | u64::from(crc32fast::hash(bytes))
}

/// Compares `bytes` with their `expected` checksum, and corrects a single flipped bit of either.
pub(super) fn check_bytes(bytes: &mut [u8], page_number: u32, expected: u64) -> Condition {
    let difference = compute_checksum(bytes, page_number) ^ expected;
    if difference.count_ones() <= 1 {
        return if difference == 0 { Condition::Intact } else { Condition::Corrected };
    }
    // The change to the CRC from flipping each bit, starting at the last.
    let shift = |syndrome: &u32| Some((syndrome >> 1) ^ ((syndrome & 1) * CRC_POLYNOMIAL));
    let syndromes = std::iter::successors(Some(CRC_POLYNOMIAL), shift);
    let mut bits = (0..bytes.len() * 8).rev().zip(syndromes);
    if let Some((bit, _)) = bits.find(|(_, syndrome)| *syndrome == difference as u32) {
        bytes[bit / 8] ^= 1 << (bit % 8);
        if compute_checksum(bytes, page_number) == expected {
            return Condition::Corrected;
        }
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
    Condition::Damaged
}

/// Checks a page of the database file. The first is number 1.
pub fn check_page(page: &mut Page, page_number: u32) -> Condition {
    let (bytes, checksum) = page.split_last_chunk_mut().expect("a page is longer than its checksum");
    check_bytes(bytes, page_number, u64::from_le_bytes(*checksum))
}

/// Reports whether `page` is unchanged since it was sealed, under any page number.
pub(super) fn has_own_crc(page: &Page) -> bool {
    page[USABLE_BYTES..].starts_with(&crc32fast::hash(&page[..USABLE_BYTES]).to_le_bytes())
}

/// Prepares a page for the database file.
pub fn seal_page(page: &mut Page, page_number: u32) {
    clear_unallocated_bytes(page);
    let checksum = compute_checksum(&page[..USABLE_BYTES], page_number);
    page[USABLE_BYTES..].copy_from_slice(&checksum.to_le_bytes());
}

/// Returns a hash that is the same before and after [`seal_page`].
pub(super) fn compute_content_hash(mut page: Page) -> u64 {
    clear_unallocated_bytes(&mut page);
    xxh3_64_with_seed(&page[..USABLE_BYTES], 0)
}

/// When SQLite rebalances a leaf, copies of the rows that moved stay between its cell pointers and its
/// cells, even with `secure_delete`. No other kind of page starts with a leaf's type.
fn clear_unallocated_bytes(page: &mut Page) {
    if let TABLE_LEAF | INDEX_LEAF = page[0] {
        let (cell_count, content_start) = (read_u16(page, 3), read_u16(page, 5));
        page.get_mut(8 + 2 * cell_count..content_start).unwrap_or_default().fill(0);
    }
}

pub(super) fn read_u16(bytes: &[u8], offset: usize) -> usize {
    u16::from_be_bytes([bytes[offset], bytes[offset + 1]]).into()
}

pub fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| bytes[offset + index]))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn one_flipped_bit_is_corrected_and_two_or_a_misplaced_page_are_damage() {
        let (mut original, mut random) = ([0; PAGE_BYTES], StdRng::seed_from_u64(1));
        random.fill(&mut original[1..]);
        seal_page(&mut original, 7);
        assert_eq!(
            [7, 8].map(|number| check_page(&mut original.clone(), number)),
            [Condition::Intact, Condition::Damaged]
        );
        let bit_count = PAGE_BYTES * 8;
        for bit in (0..bit_count).step_by(13).chain(bit_count - 80..bit_count) {
            let flip = |page: &mut Page, bit: usize| page[bit / 8] ^= 1 << (bit % 8);
            let mut page = original;
            flip(&mut page, bit);
            let mut twice_flipped = page;
            assert_eq!(check_page(&mut page, 7), Condition::Corrected);
            assert!(page[..USABLE_BYTES] == original[..USABLE_BYTES]);
            flip(&mut twice_flipped, (bit + random.random_range(1..bit_count)) % bit_count);
            assert_eq!(check_page(&mut twice_flipped, 7), Condition::Damaged);
        }
    }
}
