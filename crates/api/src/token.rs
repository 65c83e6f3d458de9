//! Bearer tokens. The cluster stores only a hash of each token's text.

use vatwork_types::{
    TokenId,
    cluster_map::{Grant, TokenRecord},
};

/// A token that is not yet registered with a cluster.
#[derive(Clone)]
pub struct NewToken {
    pub id: TokenId,
    /// The secret that a client presents.
    pub text: String,
    pub record: TokenRecord,
}

/// Ends a stream only if the node's map has the revocation of its token.
pub const REVOKED_TOKEN_MESSAGE: &str = "the token has been revoked";

/// Identifiers stay below 2^53, so that every JSON parser reads them exactly.
const TOKEN_ID_LIMIT: u64 = 1 << 53;

pub fn generate_token(label: &str, grant: Grant) -> NewToken {
    let text = format!("vw_{}", hex::encode(rand::random::<[u8; 32]>()));
    let record = TokenRecord { label: label.to_owned(), secret_hash: hash_token(&text), grant };
    NewToken { id: TokenId(rand::random_range(1..TOKEN_ID_LIMIT)), text, record }
}

/// The token that proves possession of a node's private key. Only that node accepts it, and only
/// for creating tokens and for a forced recovery.
pub fn derive_recovery_token(private_key_der: &[u8]) -> String {
    format!("vw_{}", hex::encode(blake3::derive_key("vatwork 1 token recovery", private_key_der)))
}

/// Computes [`TokenRecord::secret_hash`].
pub fn hash_token(text: &str) -> [u8; 32] {
    *blake3::hash(text.as_bytes()).as_bytes()
}
