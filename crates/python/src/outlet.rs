//! A process's outlets, as its link to the agent holds them.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use backtrail_plugin::lock;
use pyo3::prelude::*;
use pyo3::types::PyString;

use crate::tracer::Tracer;

#[pyclass(frozen)]
pub struct Outlet(pub Arc<backtrail_plugin::Outlet>);

#[pymethods]
impl Outlet {
    #[new]
    fn new(py: Python<'_>, data_dir: PathBuf, tracer: &Tracer) -> PyResult<Self> {
        Ok(Self(backtrail_plugin::Outlet::shared(&data_dir, &*tracer.fresh_origin(py)?)?.into()))
    }

    #[staticmethod]
    fn relayed(py: Python<'_>, tracer: &Tracer) -> PyResult<(Self, Relay)> {
        let (outlet, relay) = backtrail_plugin::Outlet::relayed(&*tracer.fresh_origin(py)?)?;
        Ok((Self(outlet.into()), Relay(relay.into())))
    }

    fn take_over(&self) -> PyResult<Relay> {
        Ok(Relay(self.0.take_over()?.into()))
    }

    fn copy_stamp(&self, process: &str) -> String {
        self.0.copy_stamp(process)
    }

    fn introduce(&self, crumb: &str, key: &str) {
        self.0.introduce(crumb, key);
    }

    fn maintain(&self) -> PyResult<()> {
        Ok(self.0.maintain()?)
    }

    fn has_open_visits(&self) -> bool {
        self.0.has_open_visits()
    }

    fn count_loss(&self) {
        self.0.count_loss();
    }

    fn signed_parent(&self, lines: &Bound<'_, PyString>, trail: &str) -> Option<String> {
        self.0.signed_parent(&lines.to_string_lossy(), trail).map(|parent| parent.to_text().as_str().into())
    }
}

#[pyclass(frozen)]
pub struct Relay(Mutex<backtrail_plugin::Relay>);

#[pymethods]
impl Relay {
    #[new]
    fn new(ring: PathBuf) -> PyResult<Self> {
        Ok(Self(backtrail_plugin::Relay::open(&ring)?.into()))
    }

    fn read(&self, delay_ms: u32) -> Vec<(Vec<u8>, bool, u64)> {
        lock(&self.0).read(delay_ms).into_iter().map(|line| (line.request, line.is_failure, line.visit)).collect()
    }
}
