//! An SQLite VFS that checks every page that it reads, so that no table needs a check of its own.
//!
//! A page of the database file ends with its checksum. The WAL keeps SQLite's format, which SQLite
//! checks only when it opens the file, so the checksums of its pages are in the [`Monitor`]. The VFS
//! wraps that of the platform.
//!
//! The sync that ends a commit or a checkpoint also stores the [witness](super::witness), so SQLite shows
//! no commit that is not confirmed. SQLite therefore always requests its syncs, and the VFS omits them.

use std::{
    ffi::{CStr, c_int, c_void},
    io,
    path::Path,
    sync::{Arc, Once},
};

use rusqlite::{
    Connection, OpenFlags,
    ffi::{self, SQLITE_IOERR_DATA, SQLITE_IOERR_SHORT_READ, SQLITE_OK, sqlite3_file, sqlite3_vfs},
};

use super::{
    Monitor,
    page::{self, Condition, PAGE_BYTES, Page, RESERVED_BYTES, RESERVED_BYTES_OFFSET},
    wal::{self, WalEnd},
};
use crate::{Result, platform};

const NAME: &CStr = c"homestate-checksums";
const PARENT_NAME: &CStr = platform::SQLITE_VFS_NAME;
const OPEN_FLAGS: OpenFlags = OpenFlags::SQLITE_OPEN_READ_WRITE.union(OpenFlags::SQLITE_OPEN_NO_MUTEX);

/// A database file or a WAL. The parent's file follows it in the same allocation.
#[repr(C)]
struct CheckedFile {
    base: sqlite3_file,
    /// `None` while SQLite opens the database and reads its header, and for derived data.
    monitor: Option<Arc<Monitor>>,
    /// Set by [`open_derived`], once SQLite has read the header.
    is_derived: bool,
    is_wal: bool,
    /// The commit whose frames were written last, until its sync or a failure.
    unsynced_commit: Option<WalEnd>,
    /// Of a WAL: nothing was written since its last sync, or only the header of an empty file.
    is_synced: bool,
}

/// Opens the database at `path`. All its connections must have the same `monitor`.
pub fn open_checked(path: &Path, monitor: &Arc<Monitor>) -> Result<Connection> {
    Ok(open_connection(path, OPEN_FLAGS, |file| file.monitor = Some(monitor.clone()))?)
}

/// Opens or creates a database of derived data, without a WAL. A damaged page fails its read, and is no damage to the store.
pub fn open_derived(path: &Path) -> rusqlite::Result<Connection> {
    let connection = open_connection(path, OPEN_FLAGS | OpenFlags::SQLITE_OPEN_CREATE, |file| file.is_derived = true)?;
    reserve_checksum_bytes(&connection);
    // Otherwise SQLite may never write a page that it has freed, which then has no checksum.
    connection.pragma_update(None, "secure_delete", true).map(|()| connection)
}

fn open_connection(
    path: &Path,
    flags: OpenFlags,
    configure_file: impl FnOnce(&mut CheckedFile),
) -> rusqlite::Result<Connection> {
    static REGISTRATION: Once = Once::new();
    // SAFETY: the parent is built in and static. Its methods other than `xOpen` ignore their VFS argument.
    REGISTRATION.call_once(|| unsafe {
        let parent = *ffi::sqlite3_vfs_find(PARENT_NAME.as_ptr());
        let file_bytes = parent.szOsFile + size_of::<CheckedFile>() as c_int;
        let vfs = sqlite3_vfs { szOsFile: file_bytes, zName: NAME.as_ptr(), xOpen: Some(open_file), ..parent };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    });
    let connection = Connection::open_with_flags_and_vfs(path, flags, NAME)?;
    let mut file: *mut CheckedFile = std::ptr::null_mut();
    // SAFETY: the opcode writes the pointer of the main file, which `open_file` has initialized.
    unsafe {
        control_main_file(&connection, ffi::SQLITE_FCNTL_FILE_POINTER, &mut file);
        configure_file(&mut *file);
    }
    Ok(connection)
}

/// Opens a database whose pages have no checksums.
pub fn open_unchecked(path: &Path) -> Result<Connection> {
    Ok(Connection::open_with_flags_and_vfs(path, OPEN_FLAGS, PARENT_NAME)?)
}

/// Leaves room for checksums in an empty database, or in the copy that the next `VACUUM` makes.
pub fn reserve_checksum_bytes(connection: &Connection) {
    // SAFETY: the opcode reads and writes one `int`.
    unsafe { control_main_file(connection, ffi::SQLITE_FCNTL_RESERVE_BYTES, &mut (RESERVED_BYTES as c_int)) }
}

/// # Safety
/// `T` is the argument type of `opcode`.
unsafe fn control_main_file<T>(connection: &Connection, opcode: c_int, argument: &mut T) {
    let argument = std::ptr::from_mut(argument).cast();
    let code = unsafe { ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), opcode, argument) };
    assert_eq!(code, SQLITE_OK, "SQLite itself handles file control {opcode}");
}

// SQLite calls the functions below with a file of `szOsFile` bytes and with buffers of the stated
// lengths, and never uses one file from two threads at once.

fn get_parent_file(file: *mut sqlite3_file) -> *mut sqlite3_file {
    file.cast::<CheckedFile>().wrapping_add(1).cast()
}

macro_rules! call_parent {
    ($file:expr, $method:ident $(, $argument:expr)*) => {{
        let parent = get_parent_file($file);
        (*(*parent).pMethods).$method.expect("the parent implements version 2")(parent $(, $argument)*)
    }};
}

macro_rules! forward_to_parent {
    ($method:ident($($name:ident: $type:ty),*) -> $result:ty) => {{
        unsafe extern "C" fn forward(file: *mut sqlite3_file $(, $name: $type)*) -> $result {
            unsafe { call_parent!(file, $method $(, $name)*) }
        }
        Some(forward)
    }};
}

/// Version 2 has no memory mapping, which would bypass `xRead`.
static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 2,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: forward_to_parent!(xTruncate(size: i64) -> c_int),
    xSync: Some(sync_file),
    xFileSize: forward_to_parent!(xFileSize(size: *mut i64) -> c_int),
    xLock: forward_to_parent!(xLock(level: c_int) -> c_int),
    xUnlock: forward_to_parent!(xUnlock(level: c_int) -> c_int),
    xCheckReservedLock: forward_to_parent!(xCheckReservedLock(result: *mut c_int) -> c_int),
    xFileControl: forward_to_parent!(xFileControl(opcode: c_int, argument: *mut c_void) -> c_int),
    xSectorSize: forward_to_parent!(xSectorSize() -> c_int),
    xDeviceCharacteristics: Some(get_characteristics),
    xShmMap: forward_to_parent!(xShmMap(region: c_int, size: c_int, extend: c_int, out: *mut *mut c_void) -> c_int),
    xShmLock: forward_to_parent!(xShmLock(offset: c_int, count: c_int, flags: c_int) -> c_int),
    xShmBarrier: forward_to_parent!(xShmBarrier() -> ()),
    xShmUnmap: forward_to_parent!(xShmUnmap(delete: c_int) -> c_int),
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn open_file(
    _vfs: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    unsafe {
        let parent = ffi::sqlite3_vfs_find(PARENT_NAME.as_ptr());
        let open = |file| (*parent).xOpen.expect("every VFS opens files")(parent, name, file, flags, out_flags);
        let is_wal = flags & ffi::SQLITE_OPEN_WAL != 0;
        if !is_wal && flags & ffi::SQLITE_OPEN_MAIN_DB == 0 {
            return open(file);
        }
        (*file).pMethods = std::ptr::null();
        let code = open(get_parent_file(file));
        // After any failure, also a transient one, the parent repeats the open as read-only.
        if code == SQLITE_OK && out_flags.as_ref().is_some_and(|flags| flags & ffi::SQLITE_OPEN_READONLY != 0) {
            call_parent!(file, xClose);
            return ffi::SQLITE_CANTOPEN;
        }
        if code == SQLITE_OK {
            let database = is_wal.then(|| ffi::sqlite3_database_file_object(name).cast::<CheckedFile>());
            let monitor = database.and_then(|database| (*database).monitor.clone());
            file.cast::<CheckedFile>().write(CheckedFile {
                base: sqlite3_file { pMethods: &METHODS },
                monitor,
                is_derived: false,
                is_wal,
                unsynced_commit: None,
                is_synced: false,
            });
        }
        code
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    unsafe {
        (*file.cast::<CheckedFile>()).monitor = None;
        call_parent!(file, xClose)
    }
}

/// Makes SQLite read whole pages.
unsafe extern "C" fn get_characteristics(file: *mut sqlite3_file) -> c_int {
    unsafe { call_parent!(file, xDeviceCharacteristics) & !ffi::SQLITE_IOCAP_SUBPAGE_READ }
}

unsafe fn is_last_error_of_block(file: *mut sqlite3_file) -> bool {
    let mut error_code: c_int = 0;
    unsafe { call_parent!(file, xFileControl, ffi::SQLITE_FCNTL_LAST_ERRNO, (&raw mut error_code).cast()) };
    platform::is_block_error(&io::Error::from_raw_os_error(error_code))
}

unsafe extern "C" fn read_file(file: *mut sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    let CheckedFile { monitor, is_derived, is_wal, unsynced_commit, .. } = unsafe { &mut *file.cast::<CheckedFile>() };
    // SQLite writes a commit's header again after it has read its frames.
    *unsynced_commit = None;
    let read = |buffer: *mut c_void, length: usize, offset: u64| {
        let code = match unsafe { call_parent!(file, xRead, buffer, length as c_int, offset as i64) } {
            // The VFS of Windows has no code of its own for a block that the disk cannot read.
            ffi::SQLITE_IOERR_READ if unsafe { is_last_error_of_block(file) } => ffi::SQLITE_IOERR_CORRUPTFS,
            code => code,
        };
        #[cfg(test)]
        let code = match !*is_wal && super::read_errors::tests::consume_database_fault(offset, length) {
            true => ffi::SQLITE_IOERR_CORRUPTFS,
            false => code,
        };
        // The parent's code for `EIO`.
        if let (Some(monitor), ffi::SQLITE_IOERR_CORRUPTFS) = (&monitor, code) {
            monitor.record_failed_read();
        }
        code
    };
    let (length, offset) = (length as usize, offset as u64);
    let condition = if *is_wal {
        let code = read(buffer, length, offset);
        let (Some(monitor), Some(index), SQLITE_OK | SQLITE_IOERR_SHORT_READ) =
            (&monitor, wal::find_page(offset, length), code)
        else {
            return code;
        };
        // A short read fills the rest of the buffer with zeros.
        monitor.wal_frames.lock().check_page(index, unsafe { std::slice::from_raw_parts_mut(buffer.cast(), length) })
    } else {
        let (mut page, start) = ([0; PAGE_BYTES], offset as usize % PAGE_BYTES);
        let page_number = get_page_number(offset);
        let _lock = monitor.as_ref().and_then(|monitor| monitor.lock_page(page_number));
        let code = read(page.as_mut_ptr().cast(), PAGE_BYTES, offset - start as u64);
        if code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ {
            return code;
        }
        let is_new_file = code == SQLITE_IOERR_SHORT_READ && offset < PAGE_BYTES as u64 && page == [0; PAGE_BYTES];
        let mut condition = if is_new_file { Condition::Intact } else { page::check_page(&mut page, page_number) };
        if monitor.as_ref().is_some_and(|monitor| monitor.page_table.read().is_outdated(page_number, &page, condition))
        {
            condition = Condition::Damaged;
        }
        let Some(bytes) = page.get(start..start + length) else { return ffi::SQLITE_IOERR_READ };
        unsafe { buffer.copy_from_nonoverlapping(bytes.as_ptr().cast(), length) };
        condition
    };
    // An open reads the header without a lock, so a checkpoint may tear that read. SQLite takes only the page
    // size from it, and reads the page again under a lock.
    match monitor {
        None if !*is_derived => return SQLITE_OK,
        Some(monitor) if condition != Condition::Intact => monitor.set_damaged(true),
        _ => {}
    }
    if condition == Condition::Damaged { SQLITE_IOERR_DATA } else { SQLITE_OK }
}

unsafe extern "C" fn write_file(file: *mut sqlite3_file, buffer: *const c_void, length: c_int, offset: i64) -> c_int {
    let write = |bytes: &[u8]| unsafe { call_parent!(file, xWrite, bytes.as_ptr().cast(), length, offset) };
    let CheckedFile { monitor, is_wal, unsynced_commit, is_synced, .. } = unsafe { &mut *file.cast::<CheckedFile>() };
    let bytes = unsafe { std::slice::from_raw_parts(buffer.cast::<u8>(), length as usize) };
    if *is_wal {
        let code = match monitor.as_ref().map_or(SQLITE_OK, |monitor| convert_result(monitor.prepare_wal_write())) {
            SQLITE_OK => write(bytes),
            code => code,
        };
        match (monitor, wal::find_page(offset as u64, bytes.len()), wal::find_header(offset as u64, bytes.len())) {
            (Some(monitor), Some(index), _) => {
                monitor.wal_frames.lock().record_page(index, bytes.last_chunk().filter(|_| code == SQLITE_OK))
            }
            (Some(monitor), _, Some(index)) => {
                monitor.wal_frames.lock().record_header(index, bytes);
                *unsynced_commit = wal::parse_commit_header(index, bytes);
            }
            _ => *unsynced_commit = None,
        }
        unsynced_commit.take_if(|_| code != SQLITE_OK);
        // SQLite syncs a new header so that no earlier frame is recovered, and an empty file has none.
        let mut file_bytes = 0;
        *is_synced = offset == 0
            && unsafe { call_parent!(file, xFileSize, &mut file_bytes) } == SQLITE_OK
            && file_bytes == wal::HEADER_BYTES as i64;
        return code;
    }
    match Page::try_from(bytes) {
        Ok(mut page) if offset > 0 || usize::from(page[RESERVED_BYTES_OFFSET]) == RESERVED_BYTES => {
            let page_number = get_page_number(offset as u64);
            page::seal_page(&mut page, page_number);
            let _lock = monitor.as_ref().and_then(|monitor| monitor.lock_page(page_number));
            let code = write(&page);
            if let Some(monitor) = &*monitor {
                monitor.page_table.write().record_page(page_number, (code == SQLITE_OK).then_some(&page));
            }
            code
        }
        _ => ffi::SQLITE_IOERR_WRITE,
    }
}

/// In WAL mode SQLite syncs the database file only at the end of a complete checkpoint.
unsafe extern "C" fn sync_file(file: *mut sqlite3_file, flags: c_int) -> c_int {
    let CheckedFile { monitor, is_wal, unsynced_commit, is_synced, .. } = unsafe { &mut *file.cast::<CheckedFile>() };
    let mut code = SQLITE_OK;
    if !*is_synced && monitor.as_ref().is_none_or(|monitor| monitor.is_sync_enabled()) {
        code = unsafe { call_parent!(file, xSync, flags) };
        *is_synced = *is_wal && code == SQLITE_OK;
    }
    match (monitor, code, unsynced_commit.take()) {
        (Some(monitor), SQLITE_OK, Some(end)) => convert_result(monitor.confirm_commit(end)),
        (Some(monitor), SQLITE_OK, None) if !*is_wal => convert_result(monitor.confirm_checkpoint()),
        _ => code,
    }
}

/// Returns SQLite's code for the `result` of storing the witness.
fn convert_result(result: io::Result<()>) -> c_int {
    match result.map_err(|error| error.kind()) {
        Ok(()) => SQLITE_OK,
        Err(io::ErrorKind::StorageFull) => ffi::SQLITE_FULL,
        Err(_) => ffi::SQLITE_IOERR_FSYNC,
    }
}

fn get_page_number(offset: u64) -> u32 {
    (offset / PAGE_BYTES as u64) as u32 + 1
}

#[cfg(test)]
mod tests {
    use crate::{DeviceId, Options, Principal, Role, Store, action::MemoryGuard, store::database};

    #[test]
    fn a_database_is_never_opened_as_read_only() {
        let directory = tempfile::tempdir().unwrap();
        let monitor = super::Monitor::lock_directory(directory.path(), false).unwrap().into();
        let file = tempfile::NamedTempFile::new().unwrap();
        super::open_checked(file.path(), &monitor).unwrap();
        let flags = super::OpenFlags::SQLITE_OPEN_READ_ONLY;
        let error = super::Connection::open_with_flags_and_vfs(&file, flags, super::NAME).unwrap_err();
        assert_eq!(error.sqlite_error_code(), Some(rusqlite::ErrorCode::CannotOpen));
    }

    #[test]
    fn a_connection_that_opens_during_a_checkpoint_finds_no_damage() {
        let directory = tempfile::tempdir().unwrap();
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let guard = std::sync::Arc::new(MemoryGuard::default());
        let options = Options { guard, sync_to_disk: false, ..Options::default() };
        let store = Store::create(directory.path(), principal, &options).unwrap();
        let files = store.files.as_ref().unwrap();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                // Each put changes the size of the database, which is in the first page.
                for index in 0..4000 {
                    store.put(&format!("note/{index}"), vec![1; 5000]).unwrap();
                    database::release_disk_space(store.writer.lock().get_idle_connection().unwrap()).unwrap();
                }
            });
            for index in 0u32.. {
                let connection = super::open_checked(&directory.path().join("store.sqlite"), &files.monitor).unwrap();
                if index % 16 == 0 {
                    database::query_count(&connection, "SELECT count(*) FROM pending").unwrap();
                }
                if writer.is_finished() {
                    break;
                }
            }
        });
        assert!(!files.monitor.is_damaged());
    }
}
