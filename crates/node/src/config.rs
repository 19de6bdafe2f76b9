//! The settings that every role has.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;

use backtrail_model::ClusterKey;

use crate::parse;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub enum Role {
    Agent,
    Coordinator,
    Store,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Agent, Self::Coordinator, Self::Store];

    pub fn name(self) -> &'static str {
        ["agent", "coordinator", "store"][self as usize]
    }

    pub fn default_http_port(self) -> u16 {
        [7410, 7421, 7431][self as usize]
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[derive(Clone, Debug, Default, clap::Args)]
pub struct NodeConfig {
    /// This node's name, unique in the cluster [default: the host name]
    #[arg(long, env = "BACKTRAIL_NAME", value_parser = parse::name)]
    pub name: Option<String>,

    /// The availability zone: nodes that can fail together. The store spreads its replicas over three or more. An empty
    /// name means none
    #[arg(long, env = "BACKTRAIL_ZONE", value_name = "NAME", value_parser = parse::zone)]
    pub zone: Option<String>,

    /// Where to serve HTTP. Off loopback it is HTTPS, and needs --tls-dir and --token-file
    /// [default: 127.0.0.1, port 7410 for an agent, 7421 for a coordinator, 7431 for a store]
    #[arg(long, env = "BACKTRAIL_HTTP", value_name = "IP:PORT", value_parser = parse::listen_address)]
    pub http: Option<SocketAddr>,

    /// The cluster's secret for hashing trace IDs, up to 16 hex digits; the same on every node
    #[arg(long, env = "BACKTRAIL_CLUSTER_KEY", hide_env_values = true, value_name = "HEX", default_value = "0")]
    #[arg(value_parser = parse::cluster_key)]
    pub cluster_key: ClusterKey,

    /// A folder from `backtrail init` with ca.pem, cert.pem and key.pem, read again whenever it changes. Without it,
    /// nodes talk on loopback only
    #[arg(long, env = "BACKTRAIL_TLS_DIR", value_name = "DIR")]
    pub tls_dir: Option<PathBuf>,

    /// Where an agent or a coordinator keeps its renewed certificate, and an agent that enrols its host's own key. It must
    /// outlast a reboot [default: inside --tls-dir]
    #[arg(long, env = "BACKTRAIL_HOST_KEY_DIR", value_name = "DIR")]
    pub host_key_dir: Option<PathBuf>,

    /// A file with the token that every HTTP request but /ready must carry
    #[arg(long, env = "BACKTRAIL_TOKEN_FILE", value_name = "FILE")]
    pub token_file: Option<PathBuf>,

    /// A file with a token that opens every read and changes nothing
    #[arg(long, env = "BACKTRAIL_READ_TOKEN_FILE", value_name = "FILE", requires = "token_file")]
    pub read_token_file: Option<PathBuf>,

    /// On loopback, also answer this node's own user without a token, as a node that has no token does
    #[arg(long, env = "BACKTRAIL_TRUST_OWN_USER", requires = "token_file")]
    pub trust_own_user: bool,

    /// A file with a token that opens /metrics and nothing else
    #[arg(long, env = "BACKTRAIL_METRICS_TOKEN_FILE", value_name = "FILE", requires = "token_file")]
    pub metrics_token_file: Option<PathBuf>,
}
