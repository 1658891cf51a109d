//! A path together with its file system.

use std::{
    cmp::Ordering,
    io::{self, ErrorKind},
    ops::Deref,
    path::{Path, PathBuf},
    sync::Arc,
};

use crate::{File, FileSystem, OpenMode, SystemFileSystem};

/// Locations compare by path. Use the [`Path`] that one dereferences to only as a name: its I/O methods always reach
/// the operating system.
#[derive(Clone, Debug)]
pub struct Location {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
}

impl Deref for Location {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

impl PartialEq for Location {
    fn eq(&self, other: &Self) -> bool {
        self.path == other.path
    }
}

impl Eq for Location {}

impl PartialOrd for Location {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Location {
    fn cmp(&self, other: &Self) -> Ordering {
        self.path.cmp(&other.path)
    }
}

impl Location {
    pub fn new(file_system: Arc<dyn FileSystem>, path: impl Into<PathBuf>) -> Self {
        Self { file_system, path: path.into() }
    }

    pub fn from_system_path(path: impl Into<PathBuf>) -> Self {
        Self::new(Arc::new(SystemFileSystem::default()), path)
    }

    pub fn get_file_system(&self) -> &dyn FileSystem {
        &*self.file_system
    }

    pub fn join(&self, name: impl AsRef<Path>) -> Self {
        Self::new(self.file_system.clone(), self.path.join(name))
    }

    pub fn open_file(&self, mode: OpenMode) -> io::Result<File> {
        self.file_system.open_file(&self.path, mode)
    }

    pub fn read_file(&self) -> io::Result<Vec<u8>> {
        let file = self.open_file(OpenMode::Read)?;
        let mut bytes = vec![0; file.get_length()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        Ok(bytes)
    }

    /// As [`Self::read_file`], without the page cache where that is possible.
    pub fn read_file_uncached(&self) -> io::Result<Vec<u8>> {
        let file = self.open_file(OpenMode::Read)?;
        Ok(file.read_uncached(0, file.get_length()? as usize)?.into())
    }

    /// Creates or replaces the file, without a sync.
    pub fn write_file(&self, bytes: &[u8]) -> io::Result<File> {
        let file = self.open_file(OpenMode::Truncate)?;
        file.write_all_at(bytes, 0)?;
        Ok(file)
    }

    pub fn rename_file(&self, target: &Self) -> io::Result<()> {
        self.file_system.rename_file(&self.path, &target.path)
    }

    pub fn remove_file(&self) -> io::Result<()> {
        self.file_system.remove_file(&self.path)
    }

    pub fn create_directory(&self) -> io::Result<()> {
        self.file_system.create_directory(&self.path)
    }

    /// Creates the directory and its ancestors, as far as they are missing.
    pub fn create_directories(&self) -> io::Result<()> {
        let mut result = self.create_directory();
        if let Some(parent) = self.path.parent()
            && result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound)
        {
            Self::new(self.file_system.clone(), parent).create_directories()?;
            result = self.create_directory();
        }
        result.or_else(|error| if error.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(error) })
    }

    pub fn list_directory(&self) -> io::Result<Vec<Self>> {
        Ok(self.file_system.list_directory(&self.path)?.into_iter().map(|name| self.join(name)).collect())
    }

    pub fn sync_directory(&self) -> io::Result<()> {
        self.open_file(OpenMode::Read)?.sync_data()
    }

    /// Also removes everything in it, and succeeds if it does not exist.
    pub fn remove_directory(&self) -> io::Result<()> {
        let result = self.file_system.remove_directory(&self.path);
        result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }
}
