//! Stock OpenTelemetry SDKs, the plug-ins and awkward OTLP input, against real clusters.
//!
//! It needs `python3` with `venv`, `npm` and `nginx`. The first run installs their packages under `target/tmp`.

mod chain;
mod cluster;
mod deaths;
mod inputs;
mod packages;
mod redaction;
mod services;
