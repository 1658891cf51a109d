//! Tells a handler whose program is missing, and so has certainly not run, from one that has failed.

use std::{fs::File, io::Read, os::unix::fs::PermissionsExt, path::Path};

use tokio::process::Command;

/// Returns the first word of `command` with its quotes, if `sh` runs at most one program for `command`.
fn find_only_command_word(command: &str) -> Option<&str> {
    let command = command.trim_ascii_start();
    let (mut characters, mut quote, mut word_end) = (command.char_indices().peekable(), None, None);
    while let Some((index, character)) = characters.next() {
        match (quote, character) {
            // A comment or `$'` would change the meaning of the quotes.
            (_, '\n') => return None,
            (None | Some('"'), '$') if characters.peek().is_some_and(|(_, next)| matches!(next, '(' | '\'')) => {
                return None;
            }
            (Some(opening), _) if opening == character => quote = None,
            (Some('\''), _) => {}
            (_, '\\') => _ = characters.next(),
            (_, '`') | (None, ';' | '&' | '|' | '(') => return None,
            (None, '\'' | '"') => quote = Some(character),
            (None, '>') => _ = characters.next_if(|(_, next)| *next == '&'),
            (None, ' ' | '\t') => _ = word_end.get_or_insert(index),
            _ => {}
        }
    }
    Some(&command[..word_end.unwrap_or(command.len())])
}

/// Returns the first word of `command`, if `sh` expands at most a leading `~/` in it and runs nothing else.
fn find_only_program(command: &str) -> Option<String> {
    let is_literal = |word: &String| !word.contains(['$', '*', '?', '[', '{', '<', '>', '=', '!']);
    let word = shlex::Shlex::new(find_only_command_word(command)?).next().filter(is_literal)?;
    match command.trim_ascii_start().strip_prefix('~') {
        Some(remainder) if remainder.starts_with('/') => Some(std::env::var("HOME").ok()? + word.strip_prefix('~')?),
        Some(_) => None,
        None => Some(word),
    }
}

/// Reports whether `path` is an executable file, and so is the interpreter that its `#!` line names.
fn is_executable(path: &Path) -> bool {
    let has_permission =
        |path: &Path| path.metadata().is_ok_and(|file| file.is_file() && file.permissions().mode() & 0o111 != 0);
    if !has_permission(path) {
        return false;
    }
    let mut start = Vec::new();
    let _ = File::open(path).and_then(|file| file.take(256).read_to_end(&mut start));
    let start = String::from_utf8_lossy(&start);
    let interpreter =
        start.strip_prefix("#!").and_then(|line| line.trim_start_matches([' ', '\t']).split([' ', '\t', '\n']).next());
    interpreter.is_none_or(|interpreter| interpreter.is_empty() || has_permission(Path::new(interpreter)))
}

/// Returns the only program of `command` if, as `sh` expands it, it is missing or not executable.
pub async fn find_missing_program(command: &str) -> Option<String> {
    // A literal path needs no process for its lookup.
    if let Some(path) = find_only_program(command).filter(|program| program.contains('/')) {
        return (!is_executable(Path::new(&path))).then_some(path);
    }
    let is_program = |word: &&str| !word.contains(['<', '>', '=', '!']);
    let word = find_only_command_word(command).filter(is_program)?;
    let test = r#"case $1 in "") ;; */*) [ -f "$1" ] && [ -x "$1" ];; *) command -v "$1" > /dev/null;; esac"#;
    let lookup = Command::new("/bin/sh").args(["-c", &format!("set -- {word}; {test} || echo missing")]).output().await;
    lookup.is_ok_and(|output| output.stdout == b"missing\n").then(|| word.to_owned())
}
