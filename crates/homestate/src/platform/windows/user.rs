//! The user that runs this process.

use std::{
    io,
    os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle},
    ptr::null_mut,
};

use windows_sys::Win32::{
    Foundation::LocalFree,
    Security::{
        Authorization::ConvertSidToStringSidA, GetTokenInformation, SECURITY_MAX_SID_SIZE, TOKEN_QUERY, TOKEN_USER,
        TokenUser,
    },
    System::Threading::{GetCurrentProcess, OpenProcessToken},
};

use super::check_result;

/// Returns the user's security identifier as text, which is the same with and without elevation.
pub(super) fn read_user_sid() -> io::Result<String> {
    // The SID follows the structure that points to it.
    let mut buffer = [0_usize; (size_of::<TOKEN_USER>() + SECURITY_MAX_SID_SIZE as usize).div_ceil(size_of::<usize>())];
    let (mut token, mut text, mut byte_count) = (null_mut(), null_mut(), size_of_val(&buffer) as u32);
    let user = buffer.as_mut_ptr().cast::<TOKEN_USER>();
    // SAFETY: `buffer` is aligned for `TOKEN_USER` and has `byte_count` bytes. `text` is freed after its only use.
    unsafe {
        check_result(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let token = OwnedHandle::from_raw_handle(token);
        check_result(GetTokenInformation(token.as_raw_handle(), TokenUser, user.cast(), byte_count, &mut byte_count))?;
        check_result(ConvertSidToStringSidA((*user).User.Sid, &mut text))?;
        let sid = std::ffi::CStr::from_ptr(text.cast()).to_string_lossy().into_owned();
        LocalFree(text.cast());
        Ok(sid)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_sid_is_not_that_of_the_administrators() {
        let sid = super::read_user_sid().unwrap();
        assert!(sid.starts_with("S-1-") && sid != "S-1-5-32-544", "{sid}");
    }
}
