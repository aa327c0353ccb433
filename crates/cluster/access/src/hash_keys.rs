//! Where the [`HashKey`] comes from.

use reqpath_records::HashKey;

use crate::files::{ClientCredentials, NodeCredentials, Role, digest};

/// For programs without credentials. Such a cluster is on loopback, so its agents and nodes share a machine.
pub fn machine_hash_key() -> HashKey {
    key_in("/etc/machine-id")
}

fn key_in(machine_id: &str) -> HashKey {
    HashKey::derive(std::fs::read(machine_id).unwrap_or_default().trim_ascii())
}

/// For files from before there was a key. A shipper's token and a node's digest of it are all that both sides know.
pub(crate) fn implied_by(token_digest: &str) -> HashKey {
    HashKey::derive(token_digest.as_bytes())
}

impl ClientCredentials {
    pub fn hash_key(&self) -> HashKey {
        self.hash_key.unwrap_or_else(|| implied_by(&digest(&self.token)))
    }
}

impl NodeCredentials {
    /// Each key that a shipper may have.
    pub(crate) fn hash_keys(&self) -> Vec<HashKey> {
        let shippers = self.token_digests.iter().filter(|(_, role)| **role != Role::Reader);
        let mut keys = Vec::from_iter(self.hash_key);
        keys.extend(shippers.map(|(digest, _)| implied_by(digest)).filter(|key| Some(*key) != self.hash_key));
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    fn keys(authority: &Authority) -> (HashKey, Vec<HashKey>) {
        (authority.issue_client(Role::Agent).unwrap().hash_key(), authority.issue_node("a").unwrap().hash_keys())
    }

    fn assert_lasts(mut authority: Authority, key: HashKey, path: &std::path::Path) {
        for _ in 0..6 {
            authority.rotate().unwrap();
            authority.save(path).unwrap();
            authority = Authority::load(path).unwrap();
            let (agent, node) = keys(&authority);
            assert_eq!((agent, node[0]), (key, key));
            assert_eq!(authority.issue_client(Role::Reader).unwrap().hash_key, None);
        }
    }

    #[test]
    fn a_key_is_one_cluster_s_and_outlasts_changes_of_credentials() {
        let (authority, folder) = (Authority::new().unwrap(), tempfile::tempdir().unwrap());
        let key = keys(&authority).0;
        assert_ne!(key, keys(&Authority::new().unwrap()).0);
        assert_lasts(authority, key, &folder.path().join("authority"));
    }

    #[test]
    #[should_panic(expected = "anyone can derive it")]
    fn known_issue_a_machine_with_no_id_has_a_secret_key() {
        assert_ne!(key_in("/dev/null"), HashKey::derive(b""), "anyone can derive it");
    }

    #[test]
    fn files_without_a_key_agree_on_one_and_keep_it() {
        let (authority, folder) = (Authority::new().unwrap(), tempfile::tempdir().unwrap());
        let key = ClientCredentials { hash_key: None, ..authority.issue_client(Role::Agent).unwrap() }.hash_key();
        assert!(NodeCredentials { hash_key: None, ..authority.issue_node("a").unwrap() }.hash_keys().contains(&key));
        let path = folder.path().join("authority");
        authority.save(&path).unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::write(&path, text.replace("hash_key =", "#")).unwrap();
        assert_lasts(Authority::load(&path).unwrap(), key, &path);
    }
}
