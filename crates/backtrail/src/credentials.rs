//! The folders with which people reach the API: `oncall/` may do anything, and `reader/` may only read.

use std::path::Path;

use backtrail_node::Token;
use backtrail_node::certificates::{CA_FILE, write_private};

pub const API_TOKEN: &str = "api.token";
pub const READ_TOKEN: &str = "read.token";
/// Each folder, and the file of its token.
pub const FOLDERS: [(&str, &str); 2] = [("oncall", API_TOKEN), ("reader", READ_TOKEN)];

/// Writes both folders into `dir`, which has the authority's certificate. A token that is there already is kept.
pub fn write_missing(dir: &Path) -> anyhow::Result<()> {
    let authority = std::fs::read_to_string(dir.join(CA_FILE))?;
    for (folder, token) in FOLDERS {
        let folder = dir.join(folder);
        write_private(&folder.join(CA_FILE), &authority)?;
        if !folder.join(token).exists() {
            write_private(&folder.join(token), Token::generate().reveal())?;
        }
    }
    Ok(())
}

/// The token in either folder.
pub fn read_token(folder: &Path) -> anyhow::Result<Token> {
    let is_reader = !folder.join(API_TOKEN).exists() && folder.join(READ_TOKEN).exists();
    Token::read(&folder.join(if is_reader { READ_TOKEN } else { API_TOKEN }))
}
