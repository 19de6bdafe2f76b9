//! A TCP relay that can fall silent, which is what a network partition looks like to both ends.

use anyhow::Result;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

pub struct Relay {
    is_open: watch::Sender<bool>,
    /// One for each target, in order.
    pub addresses: Vec<String>,
}

impl Relay {
    pub async fn start(targets: impl IntoIterator<Item = &str>) -> Result<Self> {
        let mut relay = Self { is_open: watch::Sender::new(true), addresses: Vec::new() };
        for target in targets {
            let (listener, target, is_open) =
                (TcpListener::bind("127.0.0.1:0").await?, target.to_owned(), relay.is_open.clone());
            relay.addresses.push(listener.local_addr()?.to_string());
            tokio::spawn(async move {
                while let Ok((stream, _)) = listener.accept().await {
                    tokio::spawn(pass_on(stream, target.clone(), is_open.subscribe()));
                }
            });
        }
        Ok(relay)
    }

    pub fn set_open(&self, is_open: bool) {
        self.is_open.send_replace(is_open);
    }
}

/// While the relay is shut the copy is not polled, so bytes wait in the kernel and none is lost.
async fn pass_on(mut near: TcpStream, target: String, mut is_open: watch::Receiver<bool>) -> Result<()> {
    let mut copy = std::pin::pin!(async {
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        tokio::io::copy_bidirectional(&mut near, &mut far).await
    });
    loop {
        is_open.wait_for(|&is_open| is_open).await?;
        tokio::select! {
            copied = &mut copy => return Ok(copied.map(drop)?),
            _ = is_open.changed() => {}
        }
    }
}
