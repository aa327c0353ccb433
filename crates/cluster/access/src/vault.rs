//! Keeps the secrets in receivers' addresses out of the catalog, and so off the disks and out of backups.

use reqpath_records::HashKey;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::{hkdf, hmac};
use url::Url;

/// Follows the address's origin, which readers may see. A fragment is never sent, so no true address needs one.
const MARK: &str = "/#encrypted-";

/// Any one of its keys opens what it has encrypted.
pub struct Vault(Vec<Lock>);

struct Lock {
    cipher: LessSafeKey,
    nonces: hmac::Key,
}

impl Vault {
    pub fn new(keys: &[HashKey]) -> Self {
        Vault(keys.iter().copied().map(Lock::new).collect())
    }

    /// One address always gives the same, so that an order which is repeated changes nothing. One that is only an origin,
    /// is encrypted already or is no URL, stays as it is.
    pub fn encrypt(&self, address: &str) -> String {
        let origin =
            Url::parse(address).ok().filter(|_| !address.contains(MARK)).map(|url| url.origin().ascii_serialization());
        let Some(origin) = origin.filter(|it| it != address.trim_end_matches('/')) else { return address.into() };
        format!("{origin}{MARK}{}", Vec::from_iter(self.0.iter().map(|lock| lock.seal(address))).join("-"))
    }

    /// `None` if it was encrypted under none of these keys.
    pub fn decrypt(&self, stored: &str) -> Option<String> {
        let Some((_, copies)) = stored.split_once(MARK) else { return Some(stored.into()) };
        copies.split('-').find_map(|copy| self.0.iter().find_map(|lock| lock.open(copy)))
    }
}

impl Lock {
    fn new(key: HashKey) -> Self {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, b"reqpath vault").extract(String::from(key).as_bytes());
        let cipher = UnboundKey::from(secret.expand(&[b"cipher"], &CHACHA20_POLY1305).expect("a key is short"));
        let nonces = secret.expand(&[b"nonces"], hmac::HMAC_SHA256).expect("a key is short").into();
        Lock { cipher: LessSafeKey::new(cipher), nonces }
    }

    fn seal(&self, address: &str) -> String {
        let tag = hmac::sign(&self.nonces, address.as_bytes());
        let (nonce, mut text) = (*tag.as_ref().first_chunk().expect("a tag is longer"), address.as_bytes().to_vec());
        let done = self.cipher.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut text);
        done.expect("an address is short");
        hex::encode(nonce) + &hex::encode(text)
    }

    fn open(&self, encrypted: &str) -> Option<String> {
        let mut bytes = hex::decode(encrypted).ok()?;
        let (nonce, text) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
        let address = self.cipher.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), text).ok()?;
        String::from_utf8(address.to_vec()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_key_gives_an_address_back() {
        let [own, other] = [b"a", b"b"].map(|secret| HashKey::derive(secret));
        let (vault, keys) = (Vault::new(&[own]), [other, own]);
        let address = "https://user:CANARY@hooks.invalid:8443/CANARY?CANARY";
        let stored = vault.encrypt(address);
        assert!(stored.starts_with("https://hooks.invalid:8443/#") && !stored.contains("CANARY"));
        assert!(stored == vault.encrypt(address) && stored == vault.encrypt(&stored));
        let opened = [2, 1, 0].map(|count| Vault::new(&keys[..count]).decrypt(&stored));
        assert_eq!(opened, [Some(address.into()), None, None]);
        assert_eq!(Vault::new(&[]).decrypt(&vault.encrypt("http://a:9093")).unwrap(), "http://a:9093");
    }
}
