//! Which user is at the other end of a loopback connection. A port with neither a token nor TLS serves only its own.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};

use socket2::{Domain, Protocol, Socket, Type};
use tokio::net::TcpStream;

use crate::throttled;

/// From linux/netlink.h, linux/sock_diag.h and linux/inet_diag.h.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST_BYTES: u32 = 72;
const ANSWER_BYTES: usize = 88;
const STATE_AT: usize = 17;
const USER_AT: usize = 80;
const INODE_AT: usize = 84;
const TCP_LISTEN: u8 = 10;
/// Its index in every network namespace. Asking by it also finds a socket that is bound to no device.
const LOOPBACK_DEVICE: u32 = 1;

/// Whether the connection was made by this process's user, or by root.
pub(crate) fn is_own(connection: &TcpStream) -> bool {
    let owner = connection.peer_addr().and_then(|peer| owner(peer, connection.local_addr()?));
    let owner = owner.inspect_err(|error| throttled!(warn, %error, "cannot tell which user connected"));
    owner.is_ok_and(|owner| owner.is_some_and(|user| user == 0 || user == rustix::process::geteuid().as_raw()))
}

/// The user of this machine's open TCP socket from one address to another, as the kernel's `sock_diag` gives it.
fn owner(from: SocketAddr, to: SocketAddr) -> io::Result<Option<u32>> {
    let (from_ip, to_ip) = (from.ip().to_canonical(), to.ip().to_canonical());
    let family = if from_ip.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let padded = |ip| match ip {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let (sequence_and_port, any_state, no_cookie) = ([0; 8], [0xff; 4], [0xff; 8]);
    let request: [&[u8]; 12] = [
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_port,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &padded(from_ip),
        &padded(to_ip),
        &LOOPBACK_DEVICE.to_ne_bytes(),
        &no_cookie,
    ];
    let protocol = Protocol::from(libc::NETLINK_SOCK_DIAG);
    let mut kernel = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(protocol))?;
    kernel.write_all(&request.concat())?;
    // The kernel answers during the write, so this read does not wait.
    let mut answer = [0; ANSWER_BYTES];
    let is_found = kernel.read(&mut answer)? == ANSWER_BYTES && answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    let number = |at: usize| u32::from_ne_bytes(std::array::from_fn(|byte| answer[at + byte]));
    // A socket that its process has closed has no inode, and passes for root's. A listener stands in for one that is gone.
    Ok((is_found && number(INODE_AT) != 0 && answer[STATE_AT] != TCP_LISTEN).then(|| number(USER_AT)))
}

#[test]
fn a_socket_has_its_user_only_while_it_is_open() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let to = listener.local_addr().unwrap();
    let client = std::net::TcpStream::connect(to).unwrap();
    let (_accepted, from) = listener.accept().unwrap();
    assert_eq!(owner(from, to).unwrap(), Some(rustix::process::geteuid().as_raw()));
    drop(client);
    assert_eq!(owner(from, to).unwrap(), None);
    assert_eq!(owner(to, SocketAddr::new(to.ip(), 1)).unwrap(), None);
}

#[test]
fn a_socket_that_is_bound_to_the_loopback_device_has_its_user() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (to, client) = (listener.local_addr().unwrap(), Socket::new(Domain::IPV4, Type::STREAM, None).unwrap());
    client.bind_device(Some(b"lo")).unwrap();
    client.connect(&to.into()).unwrap();
    let (_accepted, from) = listener.accept().unwrap();
    assert_eq!(owner(from, to).unwrap(), Some(rustix::process::geteuid().as_raw()));
}
