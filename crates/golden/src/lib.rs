//! Golden bytes: tests that fail when a type can no longer exchange bytes with a released version.
//!
//! `bytes/VERSION/NAME.txt` has one line for each sample of a type, and the samples reach every field and variant. A change
//! that follows [the rules](backtrail_model::version) passes. This writes the newest version's files, which is right only until it
//! is released:
//!
//! ```sh
//! WRITE_GOLDEN=1 cargo test --workspace --lib golden
//! ```

mod sample;

use std::path::Path;

use backtrail_model::version::Version;
use backtrail_wire::tagged;
use serde::Serialize;
use serde::de::{Deserialize, DeserializeOwned};

/// For a type that is written as postcard, after a version.
pub fn versioned<T: Serialize + Deserialize<'static>>(name: &str) {
    check(name, &Form::<T>::versioned());
}

/// For a type that is written as postcard with no version, and so can gain no field.
pub fn fixed<T: Serialize + Deserialize<'static>>(name: &str) {
    const ANY: Version = Version(u8::MAX);
    let write = |_, value: &T| positional(ANY, value);
    check(name, &Form { write, accepts: |_, value, golden| positional(ANY, value) == golden });
}

/// For a call to the store, or its answer.
pub fn call<T: Serialize + DeserializeOwned>(name: &str) {
    check(name, &Form::<T>::call());
}

struct Form<T> {
    write: fn(Version, &T) -> Vec<u8>,
    /// Whether that version's bytes still stand for the sample.
    accepts: fn(Version, &T, &[u8]) -> bool,
}

fn positional<T: Serialize>(version: Version, value: &T) -> Vec<u8> {
    version.scope(|| postcard::to_stdvec(value)).expect("the version has the sample's variants")
}

impl<T: Serialize> Form<T> {
    fn versioned() -> Self {
        Self { write: positional, accepts: |version, value, golden| positional(version, value) == golden }
    }

    /// The positional bytes come first. They show a removed field, which a tagged reader would skip.
    fn call() -> Self
    where
        T: DeserializeOwned,
    {
        let accepts = |version, value: &T, golden: &[u8]| {
            let fields = positional(version, value);
            let read = golden.strip_prefix(&fields[..]).and_then(|rest| tagged::decode::<T>(rest).ok());
            read.is_some_and(|read| positional(version, &read) == fields)
        };
        Self { write: |version, value| [positional(version, value), tagged::encode(value)].concat(), accepts }
    }
}

fn check<T: Deserialize<'static>>(name: &str, form: &Form<T>) {
    for version in (Version::FIRST.0..=Version::NEWEST.0).map(Version) {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("bytes/{version}"));
        let path = folder.join(format!("{name}.txt"));
        if version == Version::NEWEST && std::env::var_os("WRITE_GOLDEN").is_some() {
            std::fs::create_dir_all(folder).and_then(|()| std::fs::write(&path, form.lines(version))).unwrap();
        }
        // An earlier version has no file for a type that came later.
        if version == Version::NEWEST || path.exists() {
            let lines = std::fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
            let broken = form.broken(version, &lines);
            assert!(
                broken.is_empty(),
                "{name} no longer fits version {version}, in {broken:?}: see crates/golden/src/lib.rs"
            );
        }
    }
}

impl<T: Deserialize<'static>> Form<T> {
    fn lines(&self, version: Version) -> String {
        let samples = version.scope(sample::all::<T>).expect("the type can be sampled");
        samples.iter().map(|(key, value)| format!("{key} {}\n", hex::encode((self.write)(version, value)))).collect()
    }

    /// The keys of the samples that no longer fit their lines.
    fn broken<'a>(&self, version: Version, lines: &'a str) -> Vec<&'a str> {
        let fits = |key, golden| {
            let (value, golden) =
                (version.scope(|| sample::one(key)), hex::decode(golden).expect("a line ends in hex"));
            value.is_ok_and(|value| (self.accepts)(version, &value, &golden))
        };
        let samples = lines.lines().map(|line| line.rsplit_once(' ').expect("a line has a key"));
        samples.filter(|&(key, golden)| !fits(key, golden)).map(|(key, _)| key).collect()
    }
}

#[test]
fn a_marked_addition_passes_and_any_other_change_fails() {
    use backtrail_model::version::Since;

    /// The two forms of a message whose second variant has these fields.
    macro_rules! forms {
        ({ $($fields:tt)* } $($later:tt)*) => {{
            #[derive(Serialize, serde::Deserialize)]
            enum Inner { First, Second { $($fields)* }, $($later)* }
            #[derive(Serialize, serde::Deserialize)]
            enum Message { Ping, Batch(Vec<Option<Inner>>) }
            [Form::<Message>::versioned(), Form::call()]
        }};
    }
    let golden = forms!({ pins: u32, bytes: u32 }).map(|form| form.lines(Version::FIRST));
    macro_rules! fits {
        ($($change:tt)*) => {{
            let forms = forms!($($change)*);
            [0, 1].map(|form| forms[form].broken(Version::FIRST, &golden[form]).is_empty())
        }};
    }
    assert_eq!(fits!({ pins: u32, #[serde(default, with = "Since::<11>")] new: u8, bytes: u32 } Third), [true; 2]);
    assert_eq!(fits!({ pins: u32, bytes: u32, #[serde(with = "Since::<11>")] new: u8 }), [true, false]);
    assert_eq!(fits!({ pins: u32, bytes: u32, #[serde(default)] new: u8 }), [false; 2]);
    assert_eq!(fits!({ bytes: u32, pins: u32 }), [false; 2]);
    assert_eq!(fits!({ pins: u32, bytes: u64 }), [false; 2]);
    assert_eq!(fits!({ pins: u32, size: u32 }), [false; 2]);
    assert_eq!(fits!({ pins: u32 }), [false; 2]);
}
