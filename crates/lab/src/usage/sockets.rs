//! The kernel's byte counts for TCP connections, read through `sock_diag` netlink as `ss` reads them.

use std::io;
use std::net::{SocketAddr, SocketAddrV4};
use std::os::fd::OwnedFd;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const REQUEST: u16 = 0x1;
const REQUEST_AND_DUMP: u16 = 0x301;
const INET_DIAG_INFO: u8 = 2;
/// Every TCP state but `TIME_WAIT` and `LISTEN`.
const STATES: u32 = !(1 << 6 | 1 << 10);
const MESSAGE_HEADER: usize = 16;
/// The size of `inet_diag_msg`, and the places of some fields in it.
const DIAG_MESSAGE: usize = 72;
const LOCAL_PORT: usize = 4;
const REMOTE_PORT: usize = 6;
const LOCAL_ADDRESS: usize = 8;
const REMOTE_ADDRESS: usize = 24;
const COOKIE: usize = 44;
const INODE: usize = 68;
/// In `tcp_info`.
const BYTES_ACKED: usize = 120;
const BYTES_RECEIVED: usize = 128;

pub struct Connection {
    /// Unique to the connection.
    pub cookie: u64,
    pub inode: u32,
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
    /// Payload in both directions, without TCP and IP headers.
    pub bytes: u64,
    /// The part of it that this end sent.
    pub sent: u64,
}

impl Connection {
    /// It was accepted at 127.0.0.2, behind a relay that counts the same bytes.
    pub fn is_relayed(&self) -> bool {
        self.local.ip().octets() == [127, 0, 0, 2]
    }
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> Option<[u8; N]> {
    bytes.get(at..)?.first_chunk().copied()
}

/// `id` is the start of an `inet_diag_sockid`.
fn ask(flags: u16, id: &[u8]) -> io::Result<OwnedFd> {
    let socket = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    let mut request = [0; 72];
    request[..4].copy_from_slice(&72u32.to_ne_bytes());
    request[4..6].copy_from_slice(&SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request[6..8].copy_from_slice(&flags.to_ne_bytes());
    request[16..19].copy_from_slice(&[2, 6, 1 << (INET_DIAG_INFO - 1)]); // IPv4, TCP, with `tcp_info`
    request[20..24].copy_from_slice(&STATES.to_ne_bytes());
    request[24..24 + id.len()].copy_from_slice(id);
    request[64..].fill(0xff); // Any cookie
    send(&socket, &request, SendFlags::empty())?;
    Ok(socket)
}

/// The inode of the socket that joins two addresses of this machine.
pub fn inode(local: SocketAddr, remote: SocketAddr) -> io::Result<u32> {
    let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else {
        return Err(io::ErrorKind::Unsupported.into());
    };
    let ports = [local, remote].map(|end| end.port().to_be_bytes());
    let hosts = [local, remote].map(|end| (u128::from(end.ip().to_bits()) << 96).to_be_bytes());
    let id = [ports.as_flattened(), hosts.as_flattened()].concat();
    let mut answer = [0; 4096];
    recv(ask(REQUEST, &id)?, &mut answer[..], RecvFlags::empty())?;
    let is_found = field(&answer, 4) == Some(SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    let inode = field(&answer, MESSAGE_HEADER + INODE).filter(|_| is_found);
    inode.map(u32::from_ne_bytes).ok_or(io::ErrorKind::NotConnected.into())
}

/// Every IPv4 connection of this machine.
pub fn connections() -> io::Result<Vec<Connection>> {
    let socket = ask(REQUEST_AND_DUMP, &[])?;
    let (mut found, mut buffer) = (Vec::new(), vec![0; 64 << 10]);
    loop {
        let (len, _) = recv(&socket, &mut buffer[..], RecvFlags::empty())?;
        let mut rest = &buffer[..len];
        while let Some(len) = field(rest, 0).map(|len| u32::from_ne_bytes(len) as usize) {
            if field(rest, 4) != Some(SOCK_DIAG_BY_FAMILY.to_ne_bytes()) {
                return Ok(found);
            }
            found.extend(rest.get(MESSAGE_HEADER..len).and_then(connection));
            rest = rest.get(len.max(MESSAGE_HEADER).next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

fn connection(message: &[u8]) -> Option<Connection> {
    let mut attribute = message.get(DIAG_MESSAGE..)?;
    while u16::from_ne_bytes(field(attribute, 2)?) != u16::from(INET_DIAG_INFO) {
        attribute =
            attribute.get(usize::from(u16::from_ne_bytes(field(attribute, 0)?)).max(4).next_multiple_of(4)..)?;
    }
    let count = |at: usize| field(attribute, 4 + at).map(u64::from_ne_bytes);
    let end = |host, port| {
        Some(SocketAddrV4::new(field::<4>(message, host)?.into(), u16::from_be_bytes(field(message, port)?)))
    };
    Some(Connection {
        cookie: u64::from_ne_bytes(field(message, COOKIE)?),
        inode: u32::from_ne_bytes(field(message, INODE)?),
        local: end(LOCAL_ADDRESS, LOCAL_PORT)?,
        remote: end(REMOTE_ADDRESS, REMOTE_PORT)?,
        sent: count(BYTES_ACKED)?,
        bytes: count(BYTES_ACKED)? + count(BYTES_RECEIVED)?,
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn a_connection_s_bytes_are_counted() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let (mut client, (mut server, _)) = (TcpStream::connect(address).unwrap(), listener.accept().unwrap());
        client.write_all(&[0; 5000]).unwrap();
        server.read_exact(&mut [0; 5000]).unwrap();
        let connections = super::connections().unwrap();
        let accepted = connections.iter().filter(|connection| connection.local.port() == address.port());
        assert_eq!(accepted.map(|connection| connection.bytes).collect::<Vec<_>>(), [5000]);
    }
}
