//! One agent's connection.

use std::sync::Arc;

use anyhow::{Context, bail};
use backtrail_node::prometheus::IntCounter;
use backtrail_node::{Incoming, Metrics, Peer, throttled};
use backtrail_wire::frame::Codec;
use backtrail_wire::link::{ToAgent, ToCoordinator};
use backtrail_wire::uplink::Receiver;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;

use super::driver::{Event, Inbox};
use crate::{Intake, LinkId};

/// A link with this many unwritten batches is closed.
const MAX_QUEUED_BATCHES: usize = 4096;
const USUAL_MESSAGES: usize = 32;
const READ_BYTES: usize = 32 << 10;
/// A buffer that has grown past this is let go once it is empty.
const KEEP_BYTES: usize = 1 << 20;

thread_local! {
    /// One scratch buffer for each thread stays in cache; one for each of 2,000 links would not.
    static CODEC: std::cell::RefCell<Codec> = std::cell::RefCell::default();
}

#[derive(Clone)]
pub(super) struct Traffic {
    received: IntCounter,
    sent: IntCounter,
}

impl Traffic {
    pub(super) fn new(metrics: &Metrics) -> Self {
        Self {
            received: metrics.counter("agent_received_bytes_total", "Bytes received from agents."),
            sent: metrics.counter("agent_sent_bytes_total", "Bytes sent to agents."),
        }
    }
}

pub(super) async fn serve(incoming: Incoming, id: LinkId, inbox: Arc<Inbox>, traffic: Traffic) {
    let (stream, peer) = match incoming.handshake().await {
        Ok(accepted) => accepted,
        Err(error) => return throttled!(warn, %error, "refused a connection"),
    };
    let (sender, batches) = mpsc::channel(MAX_QUEUED_BATCHES);
    let pongs = sender.downgrade();
    inbox.push(Event::Opened(id, sender));
    let (reader, writer) = tokio::io::split(stream);
    let result = tokio::select! {
        result = read(reader, id, &peer, &inbox, pongs, &traffic.received) => result,
        result = write(writer, batches, &traffic.sent) => result,
    };
    inbox.push(Event::Closed(id));
    if let Err(error) = result {
        throttled!(warn, address = %peer.address, error = %format!("{error:#}"), "an agent's link ended");
    }
}

async fn read(
    mut reader: impl AsyncRead + Unpin,
    id: LinkId,
    peer: &Peer,
    inbox: &Inbox,
    pongs: mpsc::WeakSender<Vec<ToAgent>>,
    bytes: &IntCounter,
) -> anyhow::Result<()> {
    let (mut intake, mut receiver, mut buffer) = (Intake::default(), Receiver::default(), Vec::new());
    loop {
        buffer.reserve(READ_BYTES);
        let read = reader.read_buf(&mut buffer).await.context("reading")?;
        if read == 0 {
            return Ok(());
        }
        bytes.inc_by(read as u64);
        let mut messages = Vec::with_capacity(USUAL_MESSAGES);
        let used = CODEC.with_borrow_mut(|codec| receiver.decode(codec, &buffer, |message| messages.push(message)))?;
        messages.iter().try_for_each(|message| check_name(message, peer))?;
        // Pings are answered here: if a busy core looked dead, its load would fall on the others and on itself twice.
        if let Some(ping) = messages.iter().position(|message| matches!(message, ToCoordinator::Ping))
            && inbox.is_attended()
            && pongs.upgrade().is_some_and(|sender| sender.try_send(vec![ToAgent::Pong]).is_ok())
        {
            messages.remove(ping);
        }
        buffer.drain(..used);
        if buffer.is_empty() && buffer.capacity() > KEEP_BYTES {
            buffer = Vec::new();
        }
        // Part of a large frame shows that the host is alive, too.
        inbox.push(Event::Messages(id, intake.digest(messages)?));
    }
}

fn check_name(message: &ToCoordinator, peer: &Peer) -> anyhow::Result<()> {
    if let ToCoordinator::Hello { info, .. } = message
        && !peer.may_be_named(&info.name)
    {
        bail!("its certificate is not for the name {:?}", info.name);
    }
    Ok(())
}

async fn write(
    mut writer: impl AsyncWrite + Unpin,
    mut batches: mpsc::Receiver<Vec<ToAgent>>,
    bytes: &IntCounter,
) -> anyhow::Result<()> {
    let mut buffer = Vec::new();
    while let Some(batch) = batches.recv().await {
        if let Some(ToAgent::Rejected(reason)) = batch.first() {
            throttled!(warn, %reason, "rejected an agent");
        }
        buffer.clear();
        CODEC.with_borrow_mut(|codec| codec.encode(&batch, false, &mut buffer));
        writer.write_all(&buffer).await.context("writing")?;
        writer.flush().await.context("writing")?;
        bytes.inc_by(buffer.len() as u64);
    }
    Ok(())
}
