//! What `std::fs` lacks or offers only for Windows.

use std::{
    ffi::{CStr, OsString},
    fs::{File, Metadata, OpenOptions},
    io::{self, ErrorKind},
    os::windows::{
        ffi::{OsStrExt, OsStringExt},
        fs::{FileExt as _, OpenOptionsExt},
        io::AsRawHandle,
    },
    path::{Path, PathBuf},
    ptr::null_mut,
    time::SystemTime,
};

use windows_sys::Win32::{
    Foundation::{
        ERROR_CRC, ERROR_FILE_NOT_FOUND, ERROR_IO_DEVICE, ERROR_READ_FAULT, ERROR_SECTOR_NOT_FOUND, LocalFree,
    },
    Security::{
        Authorization::{ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1},
        SECURITY_ATTRIBUTES,
    },
    Storage::FileSystem::{
        BY_HANDLE_FILE_INFORMATION, CreateDirectoryW, FILE_FLAG_BACKUP_SEMANTICS, GetDiskFreeSpaceExW,
        GetFileInformationByHandle,
    },
};

use super::{check_result, user::read_user_sid};

/// It keeps the WAL index in the file `store.sqlite-shm`.
pub const SQLITE_VFS_NAME: &CStr = c"win32-longpath";
/// A copy can preserve a file's creation time.
pub const IS_BIRTH_TIME_IMMUTABLE: bool = false;

/// Reads and writes at an offset, as the trait of this name does on Unix.
pub trait FileExt {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize>;

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize>;

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        transfer_all(bytes.len(), ErrorKind::UnexpectedEof, |done| {
            self.read_at(&mut bytes[done..], offset + done as u64)
        })
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        transfer_all(bytes.len(), ErrorKind::WriteZero, |done| self.write_at(&bytes[done..], offset + done as u64))
    }
}

/// Calls `transfer` with the count of bytes so far. Fails with `end_kind` if it transfers none.
fn transfer_all(
    byte_count: usize,
    end_kind: ErrorKind,
    mut transfer: impl FnMut(usize) -> io::Result<usize>,
) -> io::Result<()> {
    let mut done = 0;
    while done < byte_count {
        done += Some(transfer(done)?).filter(|count| *count > 0).ok_or(end_kind)?;
    }
    Ok(())
}

impl FileExt for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        self.seek_read(bytes, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.seek_write(bytes, offset)
    }
}

/// Returns options that create a missing file, which inherits its directory's access rights, and open it for writing.
pub fn build_private_options() -> OpenOptions {
    let mut options = File::options();
    options.create(true).truncate(false).write(true);
    options
}

/// Also creates the missing parents. Only the user, the system and administrators can read them and their files.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    if path.is_dir() {
        return Ok(());
    }
    path.parent().map_or(Ok(()), create_private_directory)?;
    let encoded_path = encode_path(&path)?;
    // It names the user, because the owner of what an elevated process creates is the group of administrators.
    let descriptor = format!("D:P(A;OICI;FA;;;{})(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)\0", read_user_sid()?);
    let descriptor = Vec::from_iter(descriptor.encode_utf16());
    let mut attributes = SECURITY_ATTRIBUTES { nLength: size_of::<SECURITY_ATTRIBUTES>() as u32, ..Default::default() };
    // SAFETY: both strings end with a zero, and the descriptor is freed after its only use.
    let result = unsafe {
        check_result(ConvertStringSecurityDescriptorToSecurityDescriptorW(
            descriptor.as_ptr(),
            SDDL_REVISION_1,
            &mut attributes.lpSecurityDescriptor,
            null_mut(),
        ))?;
        let result = check_result(CreateDirectoryW(encoded_path.as_ptr(), &attributes));
        LocalFree(attributes.lpSecurityDescriptor);
        result
    };
    result.or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })
}

/// Returns the form of `path` that has no length limit, with a final zero. The parent of `path` must exist.
fn encode_path(path: &Path) -> io::Result<Vec<u16>> {
    let path = match path.parent().zip(path.file_name()) {
        Some((parent, name)) => parent.canonicalize()?.join(name),
        None => path.canonicalize()?,
    };
    Ok(path.as_os_str().encode_wide().chain([0]).collect())
}

/// Makes the creations, renames and removals in the directory durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    match File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path) {
        // A flush needs write access, without which this user has changed nothing there.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        directory => directory?.sync_all(),
    }
}

/// Windows has no such flag.
pub fn set_no_backup_flag(_path: &Path) -> io::Result<()> {
    Ok(())
}

/// Returns the user's directory for state that belongs to this machine. A roaming profile leaves it out.
pub fn get_state_directory() -> Option<PathBuf> {
    std::env::var_os("LOCALAPPDATA").filter(|path| !path.is_empty()).map(PathBuf::from)
}

/// Returns the numbers of the file's volume and of the file on it.
pub fn read_file_id(file: &File) -> io::Result<(u64, u64)> {
    let mut information = BY_HANDLE_FILE_INFORMATION::default();
    // SAFETY: the handle is open.
    check_result(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut information) })?;
    let index = u64::from(information.nFileIndexHigh) << 32 | u64::from(information.nFileIndexLow);
    Ok((information.dwVolumeSerialNumber.into(), index))
}

/// As [`read_file_id`], also for a directory.
pub fn read_path_id(path: &Path) -> io::Result<(u64, u64)> {
    read_file_id(&File::options().access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?)
}

/// A rename can change the creation time. NTFS puts a reuse count in each file id, so that suffices.
pub fn get_birth_time(_metadata: &Metadata) -> Option<SystemTime> {
    None
}

/// Takes a result of `OsStr::as_encoded_bytes`, which may be damaged. That is UTF-8 with unpaired surrogates.
pub fn decode_path(mut bytes: &[u8]) -> PathBuf {
    let mut units = Vec::new();
    while let Some(chunk) = bytes.utf8_chunks().next() {
        units.extend(chunk.valid().encode_utf16());
        bytes = &bytes[chunk.valid().len()..];
        let (unit, byte_count) = match *bytes {
            [] => break,
            [0xED, high @ 0xA0..=0xBF, low @ 0x80..=0xBF, ..] => {
                (0xD000 | u16::from(high & 0x3F) << 6 | u16::from(low & 0x3F), 3)
            }
            _ => (char::REPLACEMENT_CHARACTER as u16, 1),
        };
        units.push(unit);
        bytes = &bytes[byte_count..];
    }
    OsString::from_wide(&units).into()
}

/// What a volume has left for this user.
pub struct FreeSpace {
    pub byte_count: u64,
    pub has_inode: bool,
}

impl FreeSpace {
    pub fn read_for_directory(path: &Path) -> io::Result<Self> {
        // The name of a network share must end with a backslash.
        let encoded_path = Vec::from_iter(path.canonicalize()?.join("").as_os_str().encode_wide().chain([0]));
        let mut byte_count = 0;
        // SAFETY: the string ends with a zero, and the other results are optional.
        check_result(unsafe { GetDiskFreeSpaceExW(encoded_path.as_ptr(), &mut byte_count, null_mut(), null_mut()) })?;
        Ok(Self { byte_count, has_inode: true })
    }
}

/// Returns the error of a block that the disk cannot read or write.
pub fn build_block_error() -> io::Error {
    io::Error::from_raw_os_error(ERROR_CRC as i32)
}

pub fn is_block_error(error: &io::Error) -> bool {
    let code = error.raw_os_error().map(|code| code as u32);
    matches!(code, Some(ERROR_CRC | ERROR_IO_DEVICE | ERROR_READ_FAULT | ERROR_SECTOR_NOT_FOUND))
}

pub fn build_not_found_error() -> io::Error {
    io::Error::from_raw_os_error(ERROR_FILE_NOT_FOUND as i32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_with_an_unpaired_surrogate_is_decoded_unchanged() {
        let path = OsString::from_wide(&[0x43, 0xD800, 0xE9, 0xD83D, 0xDE00, 0xDFFF]);
        assert_eq!(decode_path(path.as_encoded_bytes()), Path::new(&path));
        assert_eq!(decode_path(b"a\xFFb"), Path::new("a\u{FFFD}b"));
    }

    #[test]
    fn a_private_directory_is_created_with_its_parents() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("état/家/guards");
        create_private_directory(&path).unwrap();
        sync_directory(&path).unwrap();
        assert!(FreeSpace::read_for_directory(&path).unwrap().byte_count > 0);
        assert_ne!(read_path_id(&path).unwrap(), read_path_id(root.path()).unwrap());
    }
}
