//! Opening a WAL directory.
//!
//! A damaged frame at the end is a torn write, and ends the log; if it had been synced after all, that is an old
//! disk, which recovery handles. Damage anywhere else makes the whole WAL unusable. A sector that cannot be read
//! is damage like any other.

use std::{collections::VecDeque, io, time::Duration};

use homestate_fs::{File, Location, OpenMode, is_medium_error};

use super::{
    Segment,
    frame::{self, FrameHeader, HEADER_BYTES},
    index::{FileId, Index},
};
use crate::node::StoredState;

/// Holds the format version, and is locked while the WAL is open.
const FORMAT_FILE: &str = "format";
const FORMAT_PREFIX: &str = "homestate-wal ";
/// Each version only adds kinds of records, so the files of the earlier ones are valid in this one.
const FORMAT_VERSION: u32 = 4;
const SECTOR_BYTES: usize = 4096;
/// The delay before each pass over the sectors that could not be read.
const READ_DELAYS_MS: [u64; 4] = [0, 100, 400, 1_500];
const QUARANTINE_DIRECTORY: &str = "corrupt";
const QUARANTINE_LIFETIME: Duration = Duration::from_secs(6 * 3600);

pub(super) fn get_file_path(directory: &Location, file: FileId) -> Location {
    directory.join(format!("{file}.wal"))
}

/// Creates the directory if needed, checks its format version, and returns the lock.
///
/// A format file with no version is new, torn or damaged. It is rewritten, and the replay decides whether the segments
/// are intact: each frame has a checksum, and a record of an unknown kind is damage.
pub(super) fn lock_directory(directory: &Location) -> io::Result<File> {
    directory.create_directories()?;
    let path = directory.join(FORMAT_FILE);
    let lock = path.open_file(OpenMode::Create)?;
    lock.try_lock().map_err(|error| io::Error::other(format!("another process may have it open: {error}")))?;
    let format = String::from_utf8_lossy(&read_segment(&path)?).into_owned();
    let version = format.strip_prefix(FORMAT_PREFIX).and_then(|rest| rest.strip_suffix('\n')?.parse::<u32>().ok());
    if version > Some(FORMAT_VERSION) {
        return Err(io::Error::other(format!(
            "its format is {format:?}, and this release reads 1 to {FORMAT_VERSION}"
        )));
    }
    if version.is_none() && !format.is_empty() {
        tracing::error!(path = ?*path, "the WAL's format file is damaged; rewriting it");
    }
    if version != Some(FORMAT_VERSION) {
        // The ancestors may be new too. One that cannot be opened was not created here.
        for ancestor in [".", "..", "../.."].map(|name| directory.join(name)) {
            ancestor.open_file(OpenMode::Read).map_or(Ok(()), |ancestor| ancestor.sync_data())?;
        }
        let format = format!("{FORMAT_PREFIX}{FORMAT_VERSION}\n");
        lock.write_all_at(format.as_bytes(), 0)?;
        lock.set_length(format.len() as u64)?;
        lock.sync_data()?;
    }
    Ok(lock)
}

pub(super) fn list_files(directory: &Location) -> io::Result<Vec<FileId>> {
    let paths = directory.list_directory()?;
    Ok(paths.iter().filter_map(|path| path.file_name()?.to_str()?.strip_suffix(".wal")?.parse().ok()).collect())
}

/// Fills `data` by `read_at`, with zeros for each sector that stays unreadable. Fails if that is all of several sectors,
/// since the whole volume may be unavailable.
pub(super) fn read_sectors(data: &mut [u8], read_at: impl Fn(&mut [u8], u64) -> io::Result<()>) -> io::Result<()> {
    let mut unread: Vec<_> = data.chunks_mut(SECTOR_BYTES).zip((0..).step_by(SECTOR_BYTES)).collect();
    let (sector_count, mut last_error) = (unread.len(), None);
    for delay_ms in READ_DELAYS_MS {
        std::thread::sleep(Duration::from_millis(if unread.is_empty() { 0 } else { delay_ms }));
        for (sector, offset) in std::mem::take(&mut unread) {
            match read_at(sector, offset) {
                Err(error) if is_medium_error(&error) => {
                    sector.fill(0);
                    unread.push((sector, offset));
                    last_error = Some(error);
                }
                result => result?,
            }
        }
    }
    match last_error.filter(|_| !unread.is_empty()) {
        Some(error) if unread.len() == sector_count && sector_count > 1 => return Err(error),
        Some(error) => tracing::error!(%error, sector_count = unread.len(), "a WAL file has unreadable sectors"),
        None => {}
    }
    Ok(())
}

fn read_segment(path: &Location) -> io::Result<Vec<u8>> {
    match path.read_file() {
        Err(error) if is_medium_error(&error) => {
            let file = path.open_file(OpenMode::Read)?;
            let mut data = vec![0; file.get_length()? as usize];
            read_sectors(&mut data, |sector, offset| file.read_exact_at(sector, offset)).map(|()| data)
        }
        result => result,
    }
}

fn read_first_header(path: &Location) -> io::Result<Option<FrameHeader>> {
    let data = match read_first_frame(path) {
        Err(error) if is_medium_error(&error) => read_segment(path)?,
        result => result?,
    };
    Ok(frame::decode_frame(&data).map(|(header, _)| header))
}

/// Returns no bytes if the file does not start with a frame's header.
fn read_first_frame(path: &Location) -> io::Result<Vec<u8>> {
    let file = path.open_file(OpenMode::Read)?;
    let file_length = file.get_length()? as usize;
    let mut data = vec![0; HEADER_BYTES.min(file_length)];
    file.read_exact_at(&mut data, 0)?;
    let Some(length) = frame::peek_frame_length(&data).filter(|length| *length <= file_length) else {
        return Ok(Vec::new());
    };
    data.resize(length, 0);
    file.read_exact_at(&mut data, 0).map(|()| data)
}

/// The intact frames of the segment that starts with `first`, each with the offset of its body.
fn iter_frames(data: &[u8], first: FrameHeader) -> impl Iterator<Item = (FrameHeader, usize, &[u8])> {
    let mut offset = 0;
    (first.number..).map_while(move |number| {
        let (header, body) = frame::decode_frame(&data[offset..])?;
        offset += HEADER_BYTES + body.len();
        (header.segment_id == first.segment_id && header.number == number).then_some((
            header,
            offset - body.len(),
            body,
        ))
    })
}

#[derive(Default)]
pub(super) struct Replayed {
    pub index: Index,
    pub stored: StoredState,
    pub segments: VecDeque<Segment>,
    pub next_number: u64,
}

/// Returns `None` if the WAL is corrupt.
pub(super) fn replay_files(directory: &Location, files: &[FileId]) -> io::Result<Option<Replayed>> {
    let mut segments = Vec::new();
    for &file in files {
        segments.extend(read_first_header(&get_file_path(directory, file))?.map(|first| (file, first)));
    }
    segments.sort_by_key(|(_, first)| first.number);
    let Some(&(newest_file, newest)) = segments.last() else { return Ok(Some(Replayed::default())) };
    let data = read_segment(&get_file_path(directory, newest_file))?;
    let oldest_number = iter_frames(&data, newest).last().map_or(newest, |(header, _, _)| header).oldest_number;
    segments.retain(|(_, first)| first.number >= oldest_number);

    let mut replayed = Replayed { next_number: oldest_number, ..Replayed::default() };
    for (segment_index, &(file, first)) in segments.iter().enumerate() {
        if first.number != replayed.next_number {
            return Ok(None);
        }
        let end_number = segments.get(segment_index + 1).map_or(u64::MAX, |(_, next)| next.number);
        let path = get_file_path(directory, file);
        let (data, mut last_frame) = (read_segment(&path)?, 0..0);
        for (_, offset, body) in iter_frames(&data, first).take_while(|(header, _, _)| header.number < end_number) {
            if replayed.index.apply_frame(file, offset as u64, body).is_none() {
                return Ok(None);
            }
            replayed.next_number += 1;
            last_frame = offset - HEADER_BYTES..offset + body.len();
        }
        if file == newest_file {
            // After a process crash, the last frame may be only in the page cache, and the node will act on it. If its
            // sync had failed, another one stores nothing unless the pages are written again.
            let file = path.open_file(OpenMode::Write)?;
            file.write_all_at(&data[last_frame.clone()], last_frame.start as u64)?;
            file.sync_data()?;
        }
        replayed.segments.push_back(Segment { file, first_number: first.number, length: last_frame.end as u64 });
    }
    Ok(replayed.index.build_stored_state().map(|stored| Replayed { stored, ..replayed }))
}

/// Moves corrupt files to `corrupt/`, for inspection. The node then has an empty disk, and is rebuilt.
pub(super) fn quarantine_files(directory: &Location, files: &[FileId]) -> io::Result<()> {
    let quarantine = directory.join(QUARANTINE_DIRECTORY);
    tracing::error!(quarantine = ?*quarantine, "the WAL is corrupt; moving it aside and rebuilding all replicas from their peers");
    quarantine.remove_directory()?;
    quarantine.create_directory()?;
    for &file in files {
        get_file_path(directory, file).rename_file(&get_file_path(&quarantine, file))?;
    }
    directory.sync_directory()
}

pub(super) fn remove_old_quarantine(directory: &Location) -> io::Result<()> {
    let quarantine = directory.join(QUARANTINE_DIRECTORY);
    let file_system = directory.get_file_system();
    match file_system.get_modified_time(&quarantine) {
        Ok(time) if file_system.get_time().duration_since(time).is_ok_and(|age| age < QUARANTINE_LIFETIME) => Ok(()),
        Ok(_) => quarantine.remove_directory(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}

pub(super) fn remove_quarantine(directory: &Location) -> io::Result<()> {
    match directory.join(QUARANTINE_DIRECTORY).remove_directory() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
