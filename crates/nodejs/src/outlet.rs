//! A thread's outlets, as its link to the agent holds them.

use std::path::Path;
use std::sync::Arc;

use backtrail_plugin as plugin;
use napi::Result;
use napi::bindgen_prelude::Buffer;
use napi_derive::napi;

use crate::message::{span_id, trace_id};
use crate::spans::{origin, token};

#[napi]
pub struct Outlet {
    pub(crate) inner: Arc<plugin::Outlet>,
    relay: Option<plugin::Relay>,
}

#[napi]
impl Outlet {
    #[napi(factory, catch_unwind)]
    pub fn shared(data_dir: String, own: u32) -> Result<Self> {
        Ok(Self { inner: plugin::Outlet::shared(Path::new(&data_dir), &origin(own))?.into(), relay: None })
    }

    #[napi(factory, catch_unwind)]
    pub fn relayed(own: u32) -> Result<Self> {
        let (outlet, relay) = plugin::Outlet::relayed(&origin(own))?;
        Ok(Self { inner: outlet.into(), relay: Some(relay) })
    }

    #[napi]
    pub fn take_relay(&mut self) -> Option<Relay> {
        self.relay.take().map(|inner| Relay { inner })
    }

    #[napi(catch_unwind)]
    pub fn take_over(&self) -> Result<Relay> {
        Ok(Relay { inner: self.inner.take_over()? })
    }

    #[napi(catch_unwind)]
    pub fn copy_stamp(&self, process: String) -> String {
        self.inner.copy_stamp(&process)
    }

    #[napi(catch_unwind)]
    pub fn introduce(&self, crumb: String, key: String) {
        self.inner.introduce(&crumb, &key);
    }

    #[napi(catch_unwind)]
    pub fn maintain(&self) -> Result<()> {
        Ok(self.inner.maintain()?)
    }

    #[napi]
    pub fn count_loss(&self) {
        self.inner.count_loss();
    }

    #[napi(catch_unwind)]
    pub fn visit_around(&self, trace: String, span: String) -> Option<String> {
        self.inner.visit_around(trace_id(&trace)?, span_id(&span)?).map(|visit| token(&visit))
    }

    #[napi(catch_unwind)]
    pub fn signed_parent(&self, lines: String, tracestate: String) -> Option<String> {
        let parent = self.inner.signed_parent(&lines, plugin::find_trail(&tracestate)?)?;
        Some(parent.to_text().as_str().into())
    }
}

#[napi]
pub struct Relay {
    inner: plugin::Relay,
}

#[napi(object, object_from_js = false)]
pub struct Line {
    pub request: Buffer,
    pub visit: String,
    pub is_failure: bool,
}

#[napi]
impl Relay {
    #[napi(constructor)]
    pub fn new(ring: String) -> Result<Self> {
        Ok(Self { inner: plugin::Relay::open(Path::new(&ring))? })
    }

    #[napi(catch_unwind)]
    pub fn read(&mut self, delay_ms: u32) -> Vec<Line> {
        let convert = |plugin::Line { request, visit, is_failure }| Line {
            request: request.into(),
            visit: visit.to_string(),
            is_failure,
        };
        self.inner.read(delay_ms).into_iter().map(convert).collect()
    }
}

#[napi(catch_unwind)]
fn note(own: u32, trace: String, stamp: String) -> Buffer {
    plugin::note(&origin(own), trace_id(&trace).unwrap_or_default(), &stamp).into()
}

#[napi(catch_unwind)]
fn report_unfit(own: u32, folder: String, reason: String) -> Result<()> {
    Ok(plugin::report_unfit(Path::new(&folder), &origin(own), &reason)?)
}
