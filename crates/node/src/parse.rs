//! Parsers for flags, to use as clap's `value_parser`. Each error says what to write instead.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use backtrail_model::ClusterKey;
pub use backtrail_model::duration::parse as duration;

/// A number of bytes, such as `64MiB`, `1.5GB` or `4096`.
pub fn size(text: &str) -> Result<u64, String> {
    let size = text.trim().parse::<bytesize::ByteSize>().ok().filter(|size| size.0 < u64::MAX);
    size.map(|size| size.0).ok_or_else(|| "give a size such as 64MiB or 2GB".into())
}

/// A folder on this machine. A URL is a valid path too, which would begin with a folder named like `s3:`.
pub fn folder(text: &str) -> Result<PathBuf, String> {
    let is_url = text.split_once("://").is_some_and(|(scheme, _)| !scheme.contains('/'));
    let is_folder = !is_url && !text.is_empty();
    is_folder.then(|| text.into()).ok_or_else(|| "give a folder on this machine, and not a URL".into())
}

/// An address to bind.
pub fn listen_address(text: &str) -> Result<SocketAddr, String> {
    let text = text.trim();
    let localhost = || Some((Ipv4Addr::LOCALHOST, text.strip_prefix("localhost:")?.parse().ok()?).into());
    text.parse().ok().or_else(localhost).ok_or_else(|| "give an IP address and a port, such as 127.0.0.1:7431".into())
}

/// An address to dial, `host:port`. The name is resolved at each attempt.
pub fn peer_address(text: &str) -> Result<String, String> {
    let text = text.trim();
    let is_named = |(host, port): (&str, &str)| name(host).is_ok() && port.parse::<u16>().is_ok();
    if text.parse::<SocketAddr>().is_ok() || text.rsplit_once(':').is_some_and(is_named) {
        return Ok(text.into());
    }
    Err("give a host and a port, such as store-0.example.com:7430".into())
}

/// A node's name. It goes into certificates, paths and metric labels.
pub fn name(text: &str) -> Result<String, String> {
    let is_plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_plain && text.len() <= 253 && text.starts_with(|first: char| first.is_ascii_alphanumeric()) {
        return Ok(text.into());
    }
    Err("give up to 253 letters, digits, '-', '_' and '.', starting with a letter or digit".into())
}

/// A zone's name. It may be empty, which is what Kubernetes gives for a label that a pod lacks.
pub fn zone(text: &str) -> Result<String, String> {
    if text.is_empty() { Ok(String::new()) } else { name(text) }
}

pub fn cluster_key(text: &str) -> Result<ClusterKey, String> {
    u64::from_str_radix(text.trim(), 16).map(ClusterKey).map_err(|_| "give up to 16 hex digits".into())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn values_are_read_as_people_write_them() {
        assert_eq!(["64MiB", "64 mib", "1.5kB", "4096"].map(size), [64 << 20, 64 << 20, 1500, 4096].map(Ok));
        assert_eq!(["250ms", "1.5s"].map(duration), [250, 1500].map(|ms| Ok(Duration::from_millis(ms))));
        assert_eq!(listen_address("localhost:80"), listen_address("127.0.0.1:80"));
        for good in ["[::1]:7430", "10.0.0.1:1", "store-0.stores.svc:7430"] {
            assert_eq!(peer_address(good).as_deref(), Ok(good));
        }
    }

    #[test]
    fn what_could_be_misread_is_refused() {
        for bad in ["", "-1", "64XB", "1,5GiB", "99999999999999EiB"] {
            assert!(size(bad).is_err(), "{bad}");
        }
        assert!(duration("30").is_err());
        for bad in ["store", "http://store:7430", "store:70000", ":7430"] {
            assert!(peer_address(bad).is_err(), "{bad}");
        }
        for bad in ["", "..", "a/b", "a b", "*"] {
            assert!(name(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_duration_is_the_sum_of_its_parts_and_fits_any_clock() {
        assert_eq!(
            ["1h30m", "1h 30 min"].map(duration),
            [Ok(Duration::from_secs(5400)), Ok(Duration::from_secs(5400))]
        );
        assert!(duration("").is_err() && duration("1h 30").is_err());
        assert!(duration("18446744073709551615s 1000ms").is_err());
        let longest = duration("18446744073709551615s").unwrap();
        assert!(std::time::Instant::now().checked_add(longest).is_some() && u64::try_from(longest.as_nanos()).is_ok());
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn no_text_panics(text in "[0-9.]{0,30}[a-zA-Z:\\[\\]µ .-]{0,6}[0-9]{0,6}") {
            let _ = (size(&text), duration(&text), listen_address(&text), peer_address(&text), cluster_key(&text));
        }
    }
}
