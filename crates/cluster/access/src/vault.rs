//! Keeps the secrets in receivers' addresses out of the catalog, and so off the disks and out of backups.

use reqpath_records::HashKey;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::{hkdf, hmac};
use url::Url;

/// Follows the address's origin, which readers may see. A fragment is never sent, so no true address needs one.
const MARK: &str = "/#encrypted-";

pub struct Vault {
    cipher: LessSafeKey,
    nonces: hmac::Key,
}

impl Vault {
    pub fn new(key: HashKey) -> Self {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, b"reqpath vault").extract(String::from(key).as_bytes());
        let cipher = UnboundKey::from(secret.expand(&[b"cipher"], &CHACHA20_POLY1305).expect("a key is short"));
        let nonces = secret.expand(&[b"nonces"], hmac::HMAC_SHA256).expect("a key is short").into();
        Vault { cipher: LessSafeKey::new(cipher), nonces }
    }

    /// One address always gives the same, so that an order which is repeated changes nothing. One that is only an origin,
    /// or is no URL, stays as it is.
    pub fn encrypt(&self, address: &str) -> String {
        let origin = Url::parse(address).map(|url| url.origin().ascii_serialization());
        let Some(origin) = origin.ok().filter(|it| it != address.trim_end_matches('/')) else { return address.into() };
        let tag = hmac::sign(&self.nonces, address.as_bytes());
        let (nonce, mut text) = (*tag.as_ref().first_chunk().expect("a tag is longer"), address.as_bytes().to_vec());
        let done = self.cipher.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut text);
        done.expect("an address is short");
        format!("{origin}{MARK}{}{}", hex::encode(nonce), hex::encode(text))
    }

    /// `None` if it was encrypted under another key.
    pub fn decrypt(vault: Option<&Vault>, stored: &str) -> Option<String> {
        let Some((_, encrypted)) = stored.split_once(MARK) else { return Some(stored.into()) };
        let mut bytes = hex::decode(encrypted).ok()?;
        let (nonce, text) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
        let address = vault?.cipher.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), text).ok()?;
        String::from_utf8(address.to_vec()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_key_gives_an_address_back() {
        let [own, other] = [b"a", b"b"].map(|secret| Vault::new(HashKey::derive(secret)));
        let address = "https://user:CANARY@hooks.invalid:8443/CANARY?CANARY";
        let stored = own.encrypt(address);
        assert!(stored.starts_with("https://hooks.invalid:8443/#") && !stored.contains("CANARY"));
        assert_eq!(stored, own.encrypt(address));
        let opened = [Some(&own), Some(&other), None].map(|vault| Vault::decrypt(vault, &stored));
        assert_eq!(opened, [Some(address.into()), None, None]);
        assert_eq!(Vault::decrypt(None, &own.encrypt("http://a:9093")).unwrap(), "http://a:9093");
    }
}
