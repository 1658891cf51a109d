//! LEB128 integers over byte slices, inlined because key column scans spend their time here.

#[inline]
pub fn write_unsigned(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Writes `value - base` with zigzag encoding, wrapping on overflow.
pub fn write_delta(output: &mut Vec<u8>, value: u64, base: u64) {
    let delta = value.wrapping_sub(base) as i64;
    write_unsigned(output, ((delta << 1) ^ (delta >> 63)) as u64);
}

#[inline(always)]
pub fn read_unsigned(input: &mut &[u8]) -> Option<u64> {
    let (mut value, mut shift) = (0, 0);
    loop {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some(value);
        }
        shift += 7;
    }
}

#[inline(always)]
pub fn read_delta(input: &mut &[u8], base: u64) -> Option<u64> {
    let zigzag = read_unsigned(input)?;
    Some(base.wrapping_add((zigzag >> 1) ^ (zigzag & 1).wrapping_neg()))
}

#[inline(always)]
pub fn read_length(input: &mut &[u8]) -> Option<usize> {
    read_unsigned(input)?.try_into().ok()
}
