//! Reads the files that people edit: configurations, certificates and keys.

use std::{fs, io, path::Path};

/// Reads UTF-8 text without its byte order marks. A concatenation of PEM files can have several.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    Ok(fs::read_to_string(path)?.replace('\u{feff}', ""))
}
