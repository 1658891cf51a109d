//! Checks that each module of the crate imports only from its own layer and the layers below it.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use proc_macro2::{TokenStream, TokenTree};

/// Each layer with its level and its top-level modules. Layers of one level must not import each other.
const LAYERS: &[(&str, u8, &[&str])] = &[
    (
        "types",
        0,
        &[
            "batch",
            "encoding",
            "erasure",
            "error",
            "id",
            "item",
            "knowledge",
            "limits",
            "record",
            "scope_id",
            "shared_bytes",
            "system",
            "token",
            "view",
        ],
    ),
    (
        "model",
        1,
        &[
            "comparison",
            "damage",
            "delegation",
            "events",
            "leaf",
            "membership",
            "model",
            "quota",
            "replaced_values",
            "restore",
            "retention",
            "schema",
            "scope",
        ],
    ),
    ("protocol", 2, &["changes", "log", "memory_log", "request", "wire"]),
    ("sync", 3, &["sync"]),
    ("escrow", 3, &["escrow"]),
    ("gate", 4, &["contract"]),
    ("recovery", 5, &["enrollment", "recovery"]),
];

/// Imports of a higher layer that remain to be removed.
const ALLOWED_IMPORTS: &[(&str, &str)] = &[];

fn find_layer(module: &str) -> Option<(&'static str, u8)> {
    LAYERS.iter().find(|(_, _, modules)| modules.contains(&module)).map(|(name, level, _)| (*name, *level))
}

fn list_source_files(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| list_source_files(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// Adds the first segment of each path in `tokens` that starts at the crate's root. `depth` is the number of `super`
/// segments that lead there.
fn collect_root_names(tokens: TokenStream, depth: usize, names: &mut BTreeSet<String>) {
    let tokens: Vec<_> = tokens
        .into_iter()
        .filter(|token| !matches!(token, TokenTree::Punct(punct) if punct.as_char() == ':'))
        .collect();
    let is_word = |token: &TokenTree, word: &str| matches!(token, TokenTree::Ident(ident) if ident == word);
    for (index, token) in tokens.iter().enumerate() {
        let super_count = tokens[..index].iter().rev().take_while(|token| is_word(token, "super")).count();
        let is_at_root = super_count == depth || (index > 0 && is_word(&tokens[index - 1], "crate"));
        match token {
            TokenTree::Ident(ident) if is_at_root => _ = names.insert(ident.to_string()),
            TokenTree::Group(group) if is_at_root => {
                let members: Vec<_> = group.stream().into_iter().collect();
                let paths = members.split(|token| matches!(token, TokenTree::Punct(punct) if punct.as_char() == ','));
                names.extend(paths.filter_map(<[_]>::first).map(TokenTree::to_string));
            }
            TokenTree::Group(group) => {
                let is_inline_module = index >= 2 && is_word(&tokens[index - 2], "mod");
                collect_root_names(group.stream(), depth + usize::from(is_inline_module), names);
            }
            _ => {}
        }
    }
}

fn list_root_names(source: &str, depth: usize) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    collect_root_names(source.parse().unwrap(), depth, &mut names);
    names
}

#[test]
fn every_form_of_a_root_path_is_found() {
    let source = "use crate::{a::{x, y}, b}; use super::{super_name, z}; fn f() { crate::c::g(); super::super::d::h() }
        // crate::comment
        mod tests { use super::super::sibling; use super::super::super::e; }";
    assert_eq!(Vec::from_iter(list_root_names(source, 2)), ["a", "b", "c", "d", "e"]);
}

#[test]
fn no_module_imports_a_higher_layer() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut violations = Vec::new();
    for path in list_source_files(source_directory.clone()) {
        let module_path = path.strip_prefix(&source_directory).unwrap().with_extension("");
        let segments: Vec<_> =
            module_path.iter().map(|name| name.to_str().unwrap()).filter(|name| *name != "mod").collect();
        let module = segments[0];
        if module == "lib" {
            continue;
        }
        let (layer, level) = find_layer(module).unwrap_or_else(|| panic!("LAYERS does not list the module {module}"));
        for name in list_root_names(&fs::read_to_string(&path).unwrap(), segments.len()) {
            let is_higher = |(other_layer, other_level)| other_layer != layer && other_level >= level;
            if find_layer(&name).is_some_and(is_higher) && !ALLOWED_IMPORTS.contains(&(module, &name)) {
                violations.push(format!("{} ({layer}) imports {name}", module_path.display()));
            }
        }
    }
    assert!(violations.is_empty(), "{violations:#?}");
}
