//! Who sent a request, which tells a pod's `host.name` from another machine's.
//!
//! An SDK exports to the agent on its own machine, whatever its container is called. Only a Collector brings other machines' spans.

/// How an SDK's `User-Agent` begins: as OTLP specifies, as Go and older releases have it, or as its gRPC library leaves it.
const SDKS: [&str; 7] = [
    "OTel-OTLP-Exporter-",
    "OTel OTLP Exporter ",
    "grpc-python",
    "grpc-node",
    "grpc-java",
    "grpc-dotnet",
    "grpc-csharp",
];
/// The letters from which Kubernetes draws the ends of pods' names.
const POD_LETTERS: &[u8] = b"bcdfghjklmnpqrstvwxz2456789";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exporter {
    Sdk,
    Collector,
    Unknown,
}

impl Exporter {
    pub fn of(user_agent: &str) -> Self {
        match user_agent {
            // Each build of the Collector has a name of its own, and then its version and platform.
            _ if user_agent.contains(" (linux/") => Self::Collector,
            _ if SDKS.iter().any(|sdk| user_agent.starts_with(sdk)) => Self::Sdk,
            _ => Self::Unknown,
        }
    }

    /// Whether spans with this `host.name` ran on the agent's machine.
    pub fn is_local(self, host_name: &str) -> bool {
        self == Self::Sdk || self == Self::Unknown && is_generated_for_a_container(host_name)
    }
}

/// Docker's 12 hexadecimal digits, or a name that Kubernetes has ended with five random letters.
pub fn is_generated_for_a_container(name: &str) -> bool {
    match name.rsplit_once('-') {
        Some((_, end)) => {
            end.len() == 5 && end.bytes().all(|it| POD_LETTERS.contains(&it)) && end.parse::<u32>().is_err()
        }
        None => name.len() == 12 && name.bytes().all(|it| it.is_ascii_hexdigit()),
    }
}
