//! Installs the stock auto-instrumentation packages and the plug-ins, as a user would: from a wheel and a tarball.

use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

pub struct Packages {
    /// A virtual environment.
    pub python: PathBuf,
    /// A folder with `node_modules`.
    pub node: PathBuf,
}

pub static PACKAGES: LazyLock<Packages> = LazyLock::new(|| {
    let root = Path::new(env!("CARGO_TARGET_TMPDIR")).join("opentelemetry");
    fs::create_dir_all(&root).unwrap();
    // Under cargo-nextest each test is a process of its own.
    let lock = fs::File::create(root.join("lock")).unwrap();
    lock.lock().unwrap();
    let packages = Packages { python: root.join("python"), node: root.join("node") };
    std::thread::scope(|scope| {
        scope.spawn(|| install_python(&packages.python));
        install_node(&packages.node);
    });
    packages
});

pub fn app(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/opentelemetry/apps").join(name)
}

fn plugin(language: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../plugins").join(language)
}

/// The folders from which a binding's native module is built.
fn native_sources(binding: &str) -> [PathBuf; 6] {
    let folder = |name| Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../{name}/src"));
    [binding, "plugin", "sdk", "ring", "span", "model"].map(folder)
}

fn install_python(venv: &Path) {
    let (plugin, requirements) = (plugin("python"), app("requirements.txt"));
    let own = [&requirements, &plugin.join("pyproject.toml"), &plugin.join("src/backtrail_opentelemetry")];
    let crates = native_sources("python");
    if_changed(venv, &Vec::from_iter(own.into_iter().chain(&crates)), || {
        run(Command::new("python3").args(["-m", "venv"]).arg(venv));
        run(Command::new(venv.join("bin/pip")).args(["install", "-r"]).args([&requirements, &plugin]));
    });
}

fn install_node(folder: &Path) {
    let (plugin, manifest) = (plugin("node"), app("package.json"));
    let own = [&manifest, &plugin.join("package.json"), &plugin.join("src"), &plugin.join("src/quick")];
    if_changed(folder, &Vec::from_iter(own.into_iter().chain(&native_sources("nodejs"))), || {
        let _ = fs::remove_dir_all(folder);
        fs::create_dir(folder).unwrap();
        fs::copy(&manifest, folder.join("package.json")).unwrap();
        run(Command::new("npm").arg("pack").arg(&plugin).current_dir(folder));
        // With no scripts, the package cannot need Rust.
        let package = concat!("backtrail-opentelemetry-", env!("CARGO_PKG_VERSION"), ".tgz");
        run(Command::new("npm")
            .args(["install", "--ignore-scripts", "--no-audit", "--no-fund", package])
            .current_dir(folder));
    });
}

/// Runs `install` unless `folder` was made from these files, and from the files in these folders, as they are now.
fn if_changed(folder: &Path, sources: &[&PathBuf], install: impl FnOnce()) {
    let mut files: Vec<_> = sources.iter().map(|path| path.to_path_buf()).collect();
    files.extend(sources.iter().flat_map(fs::read_dir).flatten().map(|entry| entry.unwrap().path()));
    files.retain(|path| path.is_file());
    files.sort();
    let mut hasher = DefaultHasher::new();
    files.iter().for_each(|path| (path, fs::read(path).unwrap()).hash(&mut hasher));
    let (marker, hash) = (folder.join("installed"), hasher.finish().to_string());
    if fs::read_to_string(&marker).ok().as_ref() != Some(&hash) {
        install();
        fs::write(marker, hash).unwrap();
    }
}

fn run(command: &mut Command) {
    let output = command.output().unwrap_or_else(|error| panic!("this test needs to run {command:?}: {error}"));
    assert!(output.status.success(), "{command:?} failed:\n{}", String::from_utf8_lossy(&output.stderr));
}
